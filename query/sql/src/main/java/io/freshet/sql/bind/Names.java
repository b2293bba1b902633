package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.Premise;
import io.freshet.catalog.Property;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Access;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.ObjectStatement.Target;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds what a statement's names stand for, and checks its role's rights to them. Each answer becomes a premise of the statement. */
final class Names {
    private final Context context;
    private final Catalog catalog;
    private final long role;

    Names(Context context) {
        this.context = context;
        this.catalog = context.catalog();
        this.role = context.environment.role();
    }

    /** The schemas in which a name is looked for. */
    List<String> schemasFor(Name name) {
        String schema = name.schema();
        if (context.text.stored != null) {
            return List.of(context.text
                    .meaningOf(name)
                    .map(mention -> mention.meant().schema())
                    .orElse(schema == null ? Catalog.PUBLIC : schema));
        }
        if (schema == null) {
            context.searched.add(name.name());
            return context.environment.searchPath();
        }
        catalog.schemaNamed(schema)
                .filter(catalog::isMade)
                .map(id -> new Need(Privilege.USAGE, id))
                .ifPresent(usage -> {
                    catalog.rights().check(role, usage);
                    context.needs.add(usage);
                });
        return List.of(schema);
    }

    /** The table, view or index that a name stands for. */
    Optional<CatalogObject> relation(Name name) {
        for (String schema : schemasFor(name)) {
            Optional<CatalogObject> found = relation(new QualifiedName(schema, name.name()));
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    /** PostgreSQL's names are no premises, since definitions follow its tables through renamings. */
    Optional<CatalogObject> relation(QualifiedName name) {
        Optional<Long> found = catalog.relationNamed(name);
        if (catalog.followed(name.schema()).isPresent()) {
            return found.map(id -> new CatalogObject(id, ObjectKind.TABLE, name.schema(), name.name()));
        }
        context.premises.add(new Premise.NameMeans(name, found.orElse(null)));
        return found.flatMap(catalog::object);
    }

    Optional<CatalogObject> findSchema(String name) {
        Optional<Long> found = catalog.schemaNamed(name);
        context.premises.add(new Premise.SchemaMeans(name, found.orElse(null)));
        return found.flatMap(catalog::object);
    }

    long schema(String name) {
        var _ = findSchema(name);
        return catalog.schemaNamed(name).orElseThrow(() -> missing(ObjectKind.SCHEMA, name));
    }

    RoleDef role(String name) {
        RoleDef found = (name.equals(Access.CURRENT_USER)
                        ? catalog.roles().find(role)
                        : catalog.roles().find(name))
                .orElseThrow(() -> missing(ObjectKind.ROLE, name));
        if (found.id() == Roles.MONITOR.id()) {
            throw new SqlException(
                    SqlState.RESERVED_NAME,
                    "role \"" + found.name() + "\" is built in: it can only be granted and revoked");
        }
        context.premises.add(new Premise.RoleMeans(found.name(), found.id()));
        return found;
    }

    /** The object, which may be a relation of another kind than was written. */
    Optional<CatalogObject> find(Target target) {
        String name = target.name().name();
        return switch (target.kind()) {
            case TABLE, MATERIALIZED_VIEW, VIEW, INDEX -> relation(target.name());
            case SCHEMA, SOURCE -> findSchema(name);
            case SINK -> catalog.sink(name).flatMap(sink -> catalog.object(sink.id()));
            case DATABASE ->
                Optional.of(CatalogObject.DATABASE)
                        .filter(database -> database.name().equals(name));
            case ROLE -> catalog.object(role(name).id());
            case FUNCTION -> function(target).flatMap(function -> catalog.object(function.id()));
        };
    }

    CatalogObject require(Target target) {
        return find(target)
                .orElseThrow(() -> missing(target.kind(), target.name().toString()));
    }

    private Optional<InlinedDef.Function> function(Target target) {
        List<TypeName> written = target.parameters();
        List<InlinedDef.Function> found = new FunctionChoice(context)
                .candidates(target.name()).stream()
                        .filter(function -> written == null
                                || function.signature()
                                        .equals(Lists.map(
                                                written, type -> type.resolve().withoutModifier())))
                        .toList();
        if (found.size() > 1) {
            throw new SqlException(
                    SqlState.AMBIGUOUS_FUNCTION, "function name \"" + target.name() + "\" is not unique");
        }
        found.forEach(function -> context.readDefinition(function.id(), "function " + function.name()));
        return found.stream().findFirst();
    }

    /** The full name of an object that is to be made. */
    QualifiedName forCreation(Name name) {
        String schema = schemasFor(name).stream()
                .filter(each -> name.schema() != null || !Catalog.SYSTEM_SCHEMAS.contains(each))
                .findFirst()
                .orElseThrow(() ->
                        new SqlException(SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in"));
        require(new Need(Privilege.CREATE, schema(schema)));
        return new QualifiedName(schema, name.name());
    }

    /** What gives a new object to the statement's role. */
    List<CatalogChange> ownership(long object) {
        return role == Roles.FIRST_USER.id()
                ? List.of()
                : List.of(new CatalogChange.SetProperty(new Property.Owner(object, role)));
    }

    /** The change that makes a table or view, and those that give it its owner and its first grants. */
    List<CatalogChange> creation(CatalogChange create, long relation, String schema) {
        return Stream.of(
                        List.of(create),
                        ownership(relation),
                        Lists.map(
                                catalog.rights().renounced(role),
                                privilege ->
                                        new CatalogChange.SetProperty(new Property.Renounced(relation, privilege))),
                        Lists.map(
                                catalog.rights().defaultGrants(role, schema(schema), relation),
                                CatalogChange.ChangeRole::new))
                .<CatalogChange>flatMap(List::stream)
                .toList();
    }

    void require(Need need) {
        catalog.rights().check(role, need);
        if (role != Roles.FIRST_USER.id()) {
            context.premises.add(
                    new Premise.Allowed(role, new Need(need.privilege(), catalog.relationOf(need.object()))));
        }
    }

    void requireOwner(CatalogObject object) {
        requireOwner(object.id(), "must be owner of " + object.kind() + " " + object.name());
    }

    private void requireOwner(long object, String refusal) {
        if (!catalog.rights().owns(role, object)) {
            throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, refusal);
        }
        if (role != Roles.FIRST_USER.id()) {
            context.premises.add(new Premise.Owns(role, object));
        }
    }

    void requireSuperuser(String action) {
        requireOwner(CatalogObject.DATABASE.id(), "permission denied to " + action + ": only a superuser may");
    }

    /** A role in whose name the statement's may act. */
    long ownRole(String name) {
        RoleDef other = role(name);
        if (other.id() == Roles.PUBLIC.id()) {
            throw missing(ObjectKind.ROLE, name);
        }
        if (!catalog.roles().actsAs(role, other.id())) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "must be able to SET ROLE \"" + other.name() + "\"");
        }
        return other.id();
    }

    static SqlException wrongKind(CatalogObject found, ObjectKind wanted) {
        return new SqlException(
                SqlState.WRONG_OBJECT_TYPE,
                "\"" + found.name() + "\" is not " + (wanted == ObjectKind.INDEX ? "an " : "a ") + wanted);
    }

    private static SqlException missing(ObjectKind kind, String name) {
        SqlState state = switch (kind) {
            case TABLE, MATERIALIZED_VIEW, VIEW -> SqlState.UNDEFINED_TABLE;
            case INDEX, ROLE, SOURCE, SINK -> SqlState.UNDEFINED_OBJECT;
            case FUNCTION -> SqlState.UNDEFINED_FUNCTION;
            case SCHEMA -> SqlState.INVALID_SCHEMA_NAME;
            case DATABASE -> SqlState.INVALID_CATALOG_NAME;
        };
        return new SqlException(
                state, (state == SqlState.UNDEFINED_TABLE ? "relation" : kind) + " \"" + name + "\" does not exist");
    }
}
