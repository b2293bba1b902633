package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.Property;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.catalog.access.ScramVerifier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Access;
import io.freshet.sql.ast.Name;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds one statement about roles to changes of the catalog. */
final class AccessBinder {
    private final Context context;
    private final Catalog catalog;
    private final Names names;
    private final List<CatalogChange> properties = new ArrayList<>();
    private final List<RoleChange> changes = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();

    AccessBinder(Context context) {
        this.context = context;
        this.names = new Names(context);
        this.catalog = context.catalog();
    }

    Bound bind(Access statement) {
        if (!(statement instanceof Access.Privileges
                || statement instanceof Access.OnObjects
                || statement instanceof Access.Defaults)) {
            names.requireSuperuser("change roles");
        }
        String tag = switch (statement) {
            case Access.OnObjects privileges -> onObjects(privileges);
            case Access.Defaults rules -> defaults(rules);
            case Access.CreateRole create -> create(create);
            case Access.AlterRole alter -> {
                set(role(alter.name()), alter.attributes());
                yield "ALTER ROLE";
            }
            case Access.DropRole drop -> drop(drop);
            case Access.Privileges privileges -> privileges(privileges);
            case Access.Membership membership -> membership(membership);
        };
        List<CatalogChange> bound = Stream.concat(
                        changes.stream().map(CatalogChange.ChangeRole::new), properties.stream())
                .toList();
        return new DefinitionBinder(context).define(tag, bound, notices);
    }

    private String create(Access.CreateRole create) {
        if (create.name().equals(Roles.MONITOR.name())) {
            throw new SqlException(SqlState.RESERVED_NAME, "role name \"" + create.name() + "\" is reserved");
        }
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
        attributes.groups().forEach(group -> changes.add(new RoleChange.SetMembership(role, group(group), true)));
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
                // It changes nothing, but a second try must also wait for the gateways that missed the first.
                changes.add(new RoleChange.Drop(context.environment.newIds().getAsLong()));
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
            setPrivileges(role(role), relations, statement.privileges(), statement.grant());
        }
        return statement.grant() ? "GRANT" : "REVOKE";
    }

    private void setPrivileges(long role, List<Long> objects, List<Privilege> privileges, boolean granted) {
        changes.add(new RoleChange.SetPrivileges(role, objects, privileges, granted));
        objects.stream()
                .filter(object -> catalog.rights().ownerOf(object) == role)
                .forEach(object -> setOwnPrivileges(role, object, privileges, granted));
    }

    /** An owner needs no grant, so the catalog keeps what it has lost. The first user's loss counts only for the next owner. */
    private void setOwnPrivileges(long owner, long object, List<Privilege> privileges, boolean granted) {
        if (!staysWithTheFirstUser(catalog.object(object).orElse(CatalogObject.DATABASE))) {
            privileges.forEach(privilege ->
                    properties.add(ObjectBinder.setOrUnset(new Property.Renounced(object, privilege), !granted)));
        } else if (!granted && !catalog.roles().isSuperuser(owner)) {
            throw SqlException.unsupported("REVOKE from the owner of the database, a source or a followed table");
        }
    }

    private boolean staysWithTheFirstUser(CatalogObject object) {
        return object.equals(CatalogObject.DATABASE)
                || object.kind() == ObjectKind.SOURCE
                || (object.schema() != null && catalog.followed(object.schema()).isPresent());
    }

    private String membership(Access.Membership statement) {
        for (String role : statement.roles()) {
            for (String group : statement.groups()) {
                changes.add(new RoleChange.SetMembership(role(role), group(group), statement.grant()));
            }
        }
        return statement.grant() ? "GRANT ROLE" : "REVOKE ROLE";
    }

    private String onObjects(Access.OnObjects statement) {
        List<CatalogObject> objects = Lists.map(statement.objects(), names::require);
        for (CatalogObject object : objects) {
            names.requireOwner(object);
            if (!statement.grant()
                    && statement.privileges().contains(Privilege.USAGE)
                    && !catalog.isMade(object.id())) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "USAGE can't be revoked on schema " + object.name()
                                + ": every role may use public and the sources");
            }
        }
        for (String role : statement.roles()) {
            setPrivileges(role(role), Lists.map(objects, CatalogObject::id), statement.privileges(), statement.grant());
        }
        return statement.grant() ? "GRANT" : "REVOKE";
    }

    private String defaults(Access.Defaults statement) {
        List<Long> scopes = statement.schemas().isEmpty()
                ? List.of(CatalogObject.DATABASE.id())
                : Lists.map(statement.schemas(), names::schema);
        statement.schemas().forEach(schema -> names.require(new Need(Privilege.CREATE, names.schema(schema))));
        for (long owner : Lists.map(statement.owners(), names::ownRole)) {
            for (long grantee : Lists.map(statement.roles(), this::role)) {
                if (grantee == owner && statement.schemas().isEmpty()) {
                    setOwnPrivileges(owner, owner, statement.privileges(), statement.grant());
                }
                for (long scope : scopes) {
                    statement
                            .privileges()
                            .forEach(privilege -> properties.add(ObjectBinder.setOrUnset(
                                    new Property.DefaultGrant(owner, scope, grantee, privilege), statement.grant())));
                }
            }
        }
        return "ALTER DEFAULT PRIVILEGES";
    }

    private long relation(Name name) {
        Relations relations = new Relations(context);
        CatalogObject found = relations.relation(name);
        if (found.kind() == ObjectKind.INDEX) {
            throw Names.wrongKind(found, ObjectKind.TABLE);
        }
        names.requireOwner(found);
        return relations.findTable(name).map(catalog::relationOf).orElse(found.id());
    }

    private Stream<Long> relationsIn(String schema) {
        var _ = names.schema(schema);
        List<CatalogObject> relations = catalog.objectsIn(schema).stream()
                .filter(object -> object.kind() != ObjectKind.FUNCTION)
                .toList();
        relations.forEach(names::requireOwner);
        return relations.stream().map(CatalogObject::id);
    }

    private long role(String name) {
        return names.role(name).id();
    }

    private long group(String name) {
        // An earlier release let anybody's role have the name.
        if (!name.equals(Roles.MONITOR.name())
                || catalog.roles()
                        .find(name)
                        .filter(found -> found.id() != Roles.MONITOR.id())
                        .isPresent()) {
            return role(name);
        }
        changes.add(new RoleChange.Create(Roles.MONITOR));
        return Roles.MONITOR.id();
    }

    private long newId() {
        return context.environment.newIds().getAsLong();
    }
}
