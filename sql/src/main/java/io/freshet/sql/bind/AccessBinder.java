package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.Premise;
import io.freshet.plan.ViewDef;
import io.freshet.plan.access.RoleChange;
import io.freshet.plan.access.RoleDef;
import io.freshet.plan.access.ScramVerifier;
import io.freshet.sql.ast.Access;
import io.freshet.sql.ast.Name;
import io.freshet.sql.bound.Bound;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds one statement about roles to changes of the catalog. */
final class AccessBinder {
    private final Context context;
    private final Catalog catalog;
    private final List<RoleChange> changes = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();

    AccessBinder(Context context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    Bound bind(Access statement) {
        String tag = switch (statement) {
            case Access.CreateRole create -> create(create);
            case Access.AlterRole alter -> {
                set(role(alter.name()), alter.attributes());
                yield "ALTER ROLE";
            }
            case Access.DropRole drop -> drop(drop);
            case Access.Privileges privileges -> privileges(privileges);
            case Access.Membership membership -> membership(membership);
        };
        List<CatalogChange> bound = changes.stream()
                .<CatalogChange>map(CatalogChange.ChangeRole::new)
                .toList();
        catalog.apply(bound);
        return context.define(tag, bound, notices);
    }

    private String create(Access.CreateRole create) {
        long id = newId();
        changes.add(new RoleChange.Create(RoleDef.named(id, create.name())));
        changes.add(new RoleChange.Alter(id, create.user(), null));
        set(id, create.attributes());
        return "CREATE ROLE";
    }

    private void set(long role, Access.Attributes attributes) {
        changes.add(new RoleChange.Alter(role, attributes.login(), attributes.superuser()));
        if (attributes.password() != null) {
            changes.add(new RoleChange.SetPassword(role, verifier(attributes.password())));
        }
        attributes.groups().forEach(group -> changes.add(new RoleChange.SetMembership(role, role(group), true)));
    }

    private @Nullable ScramVerifier verifier(String password) {
        if (password.matches("md5\\p{XDigit}{32}")) {
            throw SqlException.unsupported("an MD5 password");
        }
        byte[] salt = ByteBuffer.allocate(ScramVerifier.SALT_BYTES)
                .putLong(newId())
                .putLong(newId())
                .array();
        return password.isEmpty()
                ? null
                : ScramVerifier.parse(password).orElseGet(() -> ScramVerifier.of(password, salt));
    }

    private String drop(Access.DropRole drop) {
        for (String name : drop.names()) {
            if (drop.ifExists() && catalog.roles().find(name).isEmpty()) {
                notices.add("role \"" + name + "\" does not exist, skipping");
            } else {
                changes.add(new RoleChange.Drop(role(name)));
            }
        }
        return "DROP ROLE";
    }

    private String privileges(Access.Privileges statement) {
        List<Long> relations = Stream.concat(
                        statement.relations().stream().map(this::relation),
                        statement.schemas().stream().flatMap(this::relationsIn))
                .toList();
        for (String role : statement.roles()) {
            changes.add(new RoleChange.SetPrivileges(role(role), relations, statement.privileges(), statement.grant()));
        }
        return statement.grant() ? "GRANT" : "REVOKE";
    }

    private String membership(Access.Membership statement) {
        for (String role : statement.roles()) {
            for (String group : statement.groups()) {
                changes.add(new RoleChange.SetMembership(role(role), role(group), statement.grant()));
            }
        }
        return statement.grant() ? "GRANT ROLE" : "REVOKE ROLE";
    }

    private long relation(Name name) {
        Relations relations = new Relations(context);
        return relations
                .findView(name)
                .map(ViewDef::relation)
                .orElseGet(() -> catalog.relationOf(relations.table(name)));
    }

    private Stream<Long> relationsIn(String schema) {
        if (schema.equals(Catalog.PUBLIC)) {
            return catalog.views().stream().map(ViewDef::relation);
        }
        if (!catalog.sources().contains(schema)) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + schema + "\" does not exist");
        }
        return catalog.tables().stream()
                .filter(table -> table.source().equals(schema))
                .map(catalog::relationOf);
    }

    private long role(String name) {
        long id = catalog.roles()
                .find(name)
                .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"))
                .id();
        context.premises.add(new Premise.RoleMeans(name, id));
        return id;
    }

    private long newId() {
        return context.environment.newIds().getAsLong();
    }
}
