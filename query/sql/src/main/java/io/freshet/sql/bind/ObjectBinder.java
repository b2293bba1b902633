package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.Premise;
import io.freshet.catalog.Property;
import io.freshet.catalog.SchemaDef;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.Roles;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.ast.ObjectStatement;
import io.freshet.sql.ast.ObjectStatement.Target;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds CREATE SCHEMA, and the statements that have one form for objects of many kinds. */
final class ObjectBinder {
    private static final int MAX_SETTINGS_CHARACTERS = 4096;

    private final Context context;
    private final Catalog catalog;
    private final Names names;
    private final DefinitionBinder definitions;

    ObjectBinder(Context context) {
        this.context = context;
        this.catalog = context.catalog();
        this.names = new Names(context);
        this.definitions = new DefinitionBinder(context);
    }

    Bound createSchema(Statement.CreateSchema create) {
        String tag = "CREATE SCHEMA";
        String name = create.name() == null ? names.role(create.owner()).name() : create.name();
        if (create.ifNotExists() && names.findSchema(name).isPresent()) {
            return DefinitionBinder.skip(tag, "schema \"" + name + "\" already exists");
        }
        names.require(new Need(Privilege.CREATE, CatalogObject.DATABASE.id()));
        SchemaDef schema = new SchemaDef(definitions.newId(), acceptable(name));
        return definitions.define(
                tag,
                List.of(
                        new CatalogChange.CreateSchema(schema),
                        new CatalogChange.SetProperty(new Property.Owner(schema.id(), names.ownRole(create.owner())))),
                List.of());
    }

    private static String acceptable(String schema) {
        if (schema.startsWith("pg_")) {
            throw new SqlException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + schema + "\"");
        }
        return schema;
    }

    Bound bind(ObjectStatement statement) {
        return switch (statement) {
            case ObjectStatement.Drop drop -> drop(drop);
            case ObjectStatement.Comment comment -> definitions.define("COMMENT", List.of(comment(comment)), List.of());
            case ObjectStatement.Alter alter -> alter(alter);
            case ObjectStatement.Owned owned -> owned(owned);
        };
    }

    private Bound drop(ObjectStatement.Drop drop) {
        Cascade cascade = new Cascade(context);
        for (Target target : drop.targets()) {
            if ((drop.ifExists() || isUnfinished(target)) && names.find(target).isEmpty()) {
                cascade.notices.add(target.kind() + " \"" + target.name().name() + "\" does not exist, skipping");
                continue;
            }
            CatalogObject object = ofKind(target, false);
            // As in PostgreSQL, a schema's owner may drop what is in it.
            names.requireOwner(Optional.ofNullable(object.schema())
                    .flatMap(names::findSchema)
                    .filter(schema -> catalog.rights().owns(context.environment.role(), schema.id()))
                    .orElse(object));
            drop(object, drop.cascade(), cascade);
        }
        if (drop.cascade()) {
            cascade.reachDependents();
        }
        Bound bound = definitions.define(
                "DROP " + drop.targets().getFirst().kind().keywords(), cascade.changes(), cascade.notices);
        if (!drop.cascade() && !(bound instanceof Bound.Define define && define.isPreliminary())) {
            new Mentions(context).requireNoneOf(cascade);
        }
        return bound;
    }

    /** A sink can be dropped again for as long as a commit of it may be on its way. */
    private boolean isUnfinished(Target target) {
        return target.kind() == ObjectKind.SINK
                && Property.UnfinishedRun.allIn(catalog)
                        .anyMatch(run -> !run.isStopped()
                                && run.name().equals(target.name().name()));
    }

    private void drop(CatalogObject object, boolean withMembers, Cascade cascade) {
        if (object.schema() == null && object.kind() != ObjectKind.SINK) {
            requireMade(object);
            for (CatalogObject member : withMembers ? catalog.objectsIn(object.name()) : List.<CatalogObject>of()) {
                // It is dropped for where it is.
                var _ = names.relation(member.qualifiedName());
                cascade.reach(member.id());
            }
        }
        cascade.drop(object);
    }

    private void requireMade(CatalogObject schema) {
        if (!catalog.isMade(schema.id())) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "schema " + schema.name() + " can't be dropped or renamed, since CREATE SCHEMA didn't make it");
        }
    }

    /** @param anyRelation whether TABLE stands for a relation of any kind */
    private CatalogObject ofKind(Target target, boolean anyRelation) {
        CatalogObject object = names.require(target);
        if (object.schema() != null
                && object.kind() != target.kind()
                && !(anyRelation && target.kind() == ObjectKind.TABLE)) {
            throw Names.wrongKind(object, target.kind());
        }
        return object;
    }

    private Bound owned(ObjectStatement.Owned statement) {
        List<Long> roles = Lists.map(statement.roles(), names::ownRole);
        if (roles.contains(Roles.FIRST_USER.id())) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "the objects of role " + Roles.FIRST_USER.name() + " are required by the database system");
        }
        List<Long> objects = catalog.properties(Property.Owner.class)
                .filter(owner -> roles.contains(owner.role()))
                .map(Property::object)
                .toList();
        if (statement.heir() != null) {
            long heir = names.ownRole(statement.heir());
            objects.forEach(id -> names.requireOwner(catalog.object(id).orElseThrow()));
            return definitions.define(
                    "REASSIGN OWNED",
                    objects.stream()
                            .flatMap(id -> handOver(catalog.object(id).orElseThrow(), heir).stream())
                            .toList(),
                    List.of());
        }
        names.requireSuperuser("drop all that a role owns");
        Cascade cascade = new Cascade(context);
        objects.forEach(id -> drop(catalog.object(id).orElseThrow(), statement.cascade(), cascade));
        if (statement.cascade()) {
            cascade.reachDependents();
        }
        List<CatalogChange> changes = cascade.changes();
        for (long role : roles) {
            List<Long> granted = List.copyOf(
                    catalog.roles().find(role).orElseThrow().grants().keySet());
            changes.add(new CatalogChange.ChangeRole(
                    new RoleChange.SetPrivileges(role, granted, List.of(Privilege.values()), false)));
        }
        catalog.properties(Property.DefaultGrant.class)
                .filter(rule -> roles.contains(rule.object()) || roles.contains(rule.grantee()))
                .forEach(rule -> changes.add(new CatalogChange.UnsetProperty(rule.key())));
        catalog.properties(Property.Renounced.class)
                .filter(lost -> roles.contains(lost.object()))
                .forEach(lost -> changes.add(new CatalogChange.UnsetProperty(lost.key())));
        return definitions.define("DROP OWNED", changes, cascade.notices);
    }

    private CatalogChange comment(ObjectStatement.Comment comment) {
        String column = comment.column();
        CatalogObject object = ofKind(comment.target(), !column.isEmpty());
        names.requireOwner(object);
        if (!column.isEmpty() && ColumnDef.indexOf(catalog.columnsOf(object.id()), column) < 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"" + column + "\" of relation \"" + object.name() + "\" does not exist");
        }
        return setOrUnset(
                new Property.Comment(object.id(), column, Objects.requireNonNullElse(comment.text(), "")),
                comment.text() != null);
    }

    static CatalogChange setOrUnset(Property property, boolean isSet) {
        return isSet ? new CatalogChange.SetProperty(property) : new CatalogChange.UnsetProperty(property.key());
    }

    private Bound alter(ObjectStatement.Alter alter) {
        Target target = alter.target();
        String tag = "ALTER " + target.kind().keywords();
        if (alter.ifExists() && names.find(target).isEmpty()) {
            return DefinitionBinder.skip(tag, "relation \"" + target.name().name() + "\" does not exist");
        }
        CatalogObject object = ofKind(target, true);
        if (object.kind() != ObjectKind.ROLE) {
            names.requireOwner(object);
        } else if (object.id() != context.environment.role()) {
            names.requireSuperuser("alter another role");
        }
        List<CatalogChange> changes = switch (alter.alteration()) {
            case ObjectStatement.Rename(String name) -> rename(object, object.schema(), name);
            case ObjectStatement.Move _
            when object.schema() == null || object.kind() == ObjectKind.INDEX ->
                throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "cannot change the schema of " + object);
            case ObjectStatement.Move(String schema) ->
                schema.equals(object.schema()) ? List.of() : rename(object, schema, object.name());
            case ObjectStatement.SetOwner(String role) -> giveTo(object, names.ownRole(role));
            case ObjectStatement.Configure configure -> configure(object.id(), configure.name(), configure.value());
        };
        return definitions.define(tag, changes, List.of());
    }

    private List<CatalogChange> rename(CatalogObject object, @Nullable String schema, String name) {
        if (object.kind() == ObjectKind.TABLE) {
            throw SqlException.unsupported("renaming or moving a table");
        }
        if (schema == null) {
            requireMade(object);
            names.require(new Need(Privilege.CREATE, CatalogObject.DATABASE.id()));
            return List.of(new CatalogChange.Rename(object.id(), null, acceptable(name)));
        }
        names.require(new Need(Privilege.CREATE, names.schema(schema)));
        return List.of(new CatalogChange.Rename(object.id(), schema, name));
    }

    /** As in PostgreSQL, nobody gets an object in this way who could not have made it, unless a superuser says so. */
    private List<CatalogChange> giveTo(CatalogObject object, long heir) {
        List<CatalogChange> changes = handOver(object, heir);
        if (!changes.isEmpty() && !catalog.roles().isSuperuser(context.environment.role())) {
            if (object.schema() == null) {
                names.require(new Need(Privilege.CREATE, CatalogObject.DATABASE.id()));
            } else {
                Need need = new Need(Privilege.CREATE, names.schema(object.schema()));
                catalog.rights().check(heir, need);
                context.premises.add(new Premise.Allowed(heir, need));
            }
        }
        return changes;
    }

    private List<CatalogChange> handOver(CatalogObject object, long heir) {
        if (object.kind() == ObjectKind.SOURCE
                || (object.schema() != null && catalog.followed(object.schema()).isPresent())) {
            throw SqlException.unsupported("an owner for a followed source or its tables");
        }
        long id = object.id();
        long owner = catalog.rights().ownerOf(id);
        if (object.kind() == ObjectKind.INDEX || owner == heir) {
            return List.of();
        }

        // The heir gets the owner's privileges beside its own.
        List<Privilege> own = catalog.roles().find(heir).orElseThrow().grants().getOrDefault(id, List.of());
        return Stream.<CatalogChange>concat(
                        Stream.of(
                                new CatalogChange.ChangeRole(new RoleChange.SetPrivileges(
                                        owner, List.of(id), List.of(Privilege.values()), false)),
                                new CatalogChange.SetProperty(new Property.Owner(id, heir))),
                        catalog.rights().renounced(id).stream()
                                .filter(own::contains)
                                .map(privilege -> setOrUnset(new Property.Renounced(id, privilege), false)))
                .toList();
    }

    private List<CatalogChange> configure(long object, @Nullable String name, @Nullable String value) {
        // Any role may set its own, and must not be able to fill the catalog.
        long others = catalog.properties(Property.Setting.class)
                .filter(setting -> setting.object() == object && !setting.name().equals(name))
                .mapToLong(setting ->
                        setting.name().length() + (long) setting.value().length())
                .sum();
        if (name != null && value != null && others + name.length() + value.length() > MAX_SETTINGS_CHARACTERS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the settings of a role or database may have " + MAX_SETTINGS_CHARACTERS + " characters");
        }
        return name == null
                ? catalog.properties(Property.Setting.class)
                        .filter(setting -> setting.object() == object)
                        .map(setting -> setOrUnset(setting, false))
                        .toList()
                : List.of(setOrUnset(
                        new Property.Setting(object, name, Objects.requireNonNullElse(value, "")), value != null));
    }
}
