package io.freshet.sql.print;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.CreationOrder;
import io.freshet.catalog.DeclaredTables;
import io.freshet.catalog.Dependents;
import io.freshet.catalog.IndexDef;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.ObjectKind;
import io.freshet.catalog.Property;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.SinkDef;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import io.freshet.catalog.Trades;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.Identifiers;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Declaration;
import io.freshet.plan.TableDef;
import io.freshet.sql.bind.StoredQuery;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a catalog as the statements that make it again. They hold no password. */
public final class Export {
    private static final String UTC = "UTC";

    private final Catalog catalog;
    private final SystemObjects system;
    private final List<String> statements = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private final Set<Long> lacking = new HashSet<>();
    private String zone = "";

    /**
     * The statements, each with its semicolon.
     *
     * @param failures says of each view, rollup or function that has no statement why not
     */
    public record Script(List<String> statements, List<String> failures) {
        /** The statements. It fails unless they make everything. */
        public List<String> whole() {
            if (!failures.isEmpty()) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the export lacks " + String.join("; and ", failures));
            }
            return statements;
        }
    }

    private Export(Catalog catalog, SystemObjects system) {
        this.catalog = catalog;
        this.system = system;
    }

    public static Script of(Catalog stored, SystemObjects system) {
        Catalog original = new Trades(stored).asStated();
        List<InlinedDef.Function> postponed = ambiguousIn(original);
        Catalog catalog = original.apply(Lists.<InlinedDef.Function, CatalogChange>map(
                postponed,
                function -> new CatalogChange.Rename(
                        function.id(), function.name().schema(), "exported function " + postponed.indexOf(function))));
        Export export = new Export(catalog, system);

        export.useZone(null);
        export.writeRoles();
        catalog.sources().stream()
                .filter(source -> catalog.followed(source).isEmpty() && export.names(source))
                .forEach(source -> export.add("CREATE SOURCE IF NOT EXISTS " + Identifiers.quote(source)));
        catalog.followed().forEach(export::write);
        catalog.schemas().stream()
                .filter(name ->
                        catalog.schemaNamed(name).filter(catalog::isMade).isPresent())
                .forEach(name -> export.add("CREATE SCHEMA " + Identifiers.quote(name)));
        catalog.tables().stream()
                .filter(table -> table.declaration() == null
                        ? catalog.followed(table.source()).isEmpty()
                                && Property.Rollup.of(table.id(), catalog).isEmpty()
                        : table.readsRecords())
                .forEach(export::write);
        catalog.tables().stream()
                .filter(table -> Property.Rollup.of(table.relation(), catalog).isEmpty())
                .forEach(export::writeRollupsOf);
        catalog.tables().forEach(export::writeExpiry);
        for (long id : CreationOrder.of(catalog)) {
            if (export.lacking.contains(id)) {
                export.failures.add(original.object(id).orElseThrow() + ", since it uses what is left out");
                continue;
            }
            try {
                catalog.viewOfRelation(id).ifPresent(export::write);
                catalog.inlined(id).ifPresent(export::write);
            } catch (SqlException e) {
                export.leaveOut(id, original, e.getMessage());
            }
        }
        catalog.roles().all().forEach(export::writeGrants);
        catalog.sinks().stream()
                .filter(sink -> !export.lacking.contains(sink.relation()))
                .forEach(export::write);
        catalog.properties(Property.class)
                .filter(property -> property.isDeclared() && !export.lacking.contains(property.object()))
                .forEach(export::write);
        postponed.forEach(function -> export.add("ALTER FUNCTION "
                + catalog.inlined(function.id()).orElseThrow().name().quoted()
                + Clauses.list(Lists.map(function.signature(), SqlType::toSql)) + " RENAME TO "
                + Identifiers.quote(function.name().name())));
        return new Script(export.statements, export.failures);
    }

    /** Whether any statement is in a built-in source's schema, or about it. */
    private boolean names(String source) {
        long schema = catalog.schemaNamed(source).orElseThrow();
        return !catalog.tablesOf(source).isEmpty()
                || !catalog.objectsIn(source).isEmpty()
                || catalog.roles().all().stream().anyMatch(role -> role.grants().containsKey(schema))
                || catalog.properties(Property.class)
                        .anyMatch(property -> property.isDeclared()
                                && (property.object() == schema
                                        || (property instanceof Property.DefaultGrant rule && rule.scope() == schema)));
    }

    /** The functions whose defaults let them take another's arguments. No call could tell the two apart, so these get their names last. */
    private static List<InlinedDef.Function> ambiguousIn(Catalog catalog) {
        return catalog.inlined().stream()
                .filter(InlinedDef.Function.class::isInstance)
                .map(InlinedDef.Function.class::cast)
                .filter(function -> catalog.functions(function.name()).stream()
                        .anyMatch(other -> other.id() != function.id() && standsForShorterCall(function, other)))
                .toList();
    }

    private static boolean standsForShorterCall(InlinedDef.Function function, InlinedDef.Function other) {
        return IntStream.range(0, function.parameters().size())
                .anyMatch(given -> function.parameters().get(given).defaultValue() != null
                        && Collections.indexOfSubList(
                                        other.signature(), function.signature().subList(0, given))
                                == 0
                        && (given == other.parameters().size()
                                || other.parameters().get(given).defaultValue() != null));
    }

    private void add(String statement) {
        statements.add(statement + ";");
    }

    private void useZone(@Nullable String wanted) {
        if (!zone.equals(Objects.requireNonNullElse(wanted, UTC))) {
            zone = Objects.requireNonNullElse(wanted, UTC);
            add("SET TimeZone = " + Identifiers.literal(zone));
        }
    }

    private void writeRoles() {
        for (RoleDef role : catalog.roles().all()) {
            if (Roles.INITIAL.find(role.id()).isEmpty() && role.id() != Roles.MONITOR.id()) {
                add("CREATE ROLE " + role(role.id()) + (role.login() ? " LOGIN" : "")
                        + (role.superuser() ? " SUPERUSER" : ""));
            }
        }
        for (RoleDef role : catalog.roles().all()) {
            role.groups().stream()
                    .filter(group -> catalog.roles().find(group).isPresent())
                    .forEach(group -> add("GRANT " + role(group) + " TO " + role(role.id())));
        }
    }

    /** In the order of their texts, since ids are random, and two exports should differ only where their catalogs do. */
    private void writeGrants(RoleDef role) {
        role.grants().entrySet().stream()
                .filter(grant -> !lacking.contains(grant.getKey()))
                .flatMap(grant -> catalog.object(grant.getKey()).stream()
                        .map(object ->
                                "GRANT " + String.join(", ", Lists.map(grant.getValue(), Privilege::name)) + " ON "
                                        + (object.schema() != null
                                                ? ""
                                                : object.kind() == ObjectKind.DATABASE ? "DATABASE " : "SCHEMA ")
                                        + object.quoted() + " TO " + role(role.id())))
                .sorted()
                .forEach(this::add);
    }

    private void write(SourceDef source) {
        List<String> options = source.options().stream()
                .flatMap(option -> Stream.ofNullable(
                                switch (option) {
                                    case SourceOption.Text text -> text.value();
                                    case SourceOption.Server server -> Clauses.url(source.kind(), server.url());
                                    case SourceOption.Secret _ -> null;
                                })
                        .map(value -> option.name() + " " + Identifiers.literal(value)))
                .toList();
        add("CREATE SOURCE " + Identifiers.quote(source.name()) + " FROM "
                + source.kind().toUpperCase(Locale.ROOT) + " " + Clauses.list(options));
    }

    private void write(SinkDef sink) {
        List<String> options = new ArrayList<>();
        String kind = switch (sink.destination()) {
            case SinkDef.Table table -> {
                options.add("url " + Identifiers.literal(Clauses.url("postgres", table.server())));
                options.add("table " + Identifiers.literal(table.quoted()));
                yield "POSTGRES";
            }
            case SinkDef.Topic topic -> {
                options.add("brokers " + Identifiers.literal(topic.brokers()));
                options.add("topic " + Identifiers.literal(topic.name()));
                new TreeMap<>(topic.options())
                        .forEach((name, value) -> options.add(name + " " + Identifiers.literal(value)));
                yield "KAFKA";
            }
        };
        options.add("key " + Clauses.list(Lists.map(sink.key(), Identifiers::quote)));
        add("CREATE SINK " + Identifiers.quote(sink.name()) + " FROM "
                + catalog.object(sink.relation()).orElseThrow().quoted() + " INTO " + kind + " " + Clauses.list(options)
                + (sink.isStopped() ? " STOPPED" : ""));
    }

    private void write(TableDef table) {
        List<String> parts = new ArrayList<>(Lists.map(table.visibleColumns(), Clauses::column));
        if (!table.primaryKey().isEmpty()) {
            parts.add((table.keyName() == null ? "" : "CONSTRAINT " + Identifiers.quote(table.keyName()) + " ")
                    + "PRIMARY KEY "
                    + Clauses.list(Lists.map(
                            table.primaryKey(),
                            place ->
                                    Identifiers.quote(table.columns().get(place).name()))));
        }
        Declaration declared = table.declaration();
        add("CREATE TABLE " + new QualifiedName(table.source(), table.name()).quoted() + " " + Clauses.list(parts)
                + Clauses.with(declared == null ? Map.of() : declared.options()));
        write(catalog.indexesOf(table), new QualifiedName(table.source(), table.name()));
    }

    private void writeRollupsOf(TableDef from) {
        for (Property.Rollup rollup :
                Property.Rollup.from(from.relation(), catalog).toList()) {
            TableDef table = catalog.tableOfRelation(rollup.object()).orElseThrow();
            QualifiedName name = new QualifiedName(table.source(), table.name());
            if (lacking.contains(from.relation())) {
                leaveOut(rollup.object(), catalog, "it uses what is left out");
            } else {
                try {
                    String statement = RollupText.of(rollup, catalog);
                    useZone(rollup.timeZone());
                    add(statement);
                    write(catalog.indexesOf(table), name);
                } catch (SqlException e) {
                    leaveOut(rollup.object(), catalog, e.getMessage());
                }
            }
            writeRollupsOf(table);
        }
    }

    /** @param naming the catalog that has the object's own name */
    private void leaveOut(long id, Catalog naming, @Nullable String reason) {
        failures.add(naming.object(id).orElseThrow() + ", since " + reason);
        lacking.add(id);
        lacking.addAll(Dependents.of(id, catalog));
    }

    /** It comes after the rollups, and only with all of them, or rows could expire that they have not counted. */
    private void writeExpiry(TableDef table) {
        Property.Expiry.of(table.relation(), catalog)
                .filter(_ -> !lacking.contains(table.relation())
                        && Property.Rollup.from(table.relation(), catalog)
                                .noneMatch(rollup -> lacking.contains(rollup.object())))
                .ifPresent(expiry -> add("ALTER TABLE " + new QualifiedName(table.source(), table.name()).quoted()
                        + " SET " + Clauses.options(expiry.options(table))));
    }

    private void write(ViewDef view) {
        useZone(view.timeZone());
        add("CREATE MATERIALIZED VIEW " + view.qualifiedName().quoted()
                + Clauses.with(
                        DeclaredTables.areJoinedIn(catalog, view.sources())
                                ? Map.of("consistency", DeclaredTables.CAUSAL)
                                : Map.of())
                + " AS\n"
                + QueryText.named(new StoredQuery(view, catalog).checkedText(), view.words(), view.columns()));
        write(catalog.indexesOf(view), view.qualifiedName());
    }

    private void write(List<IndexDef> indexes, QualifiedName relation) {
        for (IndexDef index : indexes) {
            add("CREATE INDEX " + Identifiers.quote(index.name()) + " ON " + relation.quoted() + " "
                    + Clauses.list(Lists.map(index.keys(), IndexDef.Key::toSql)));
        }
    }

    private void write(InlinedDef definition) {
        useZone(definition.query().timeZone());
        String query = QueryText.named(
                new StoredQuery(definition, catalog, system).checkedText(),
                definition.query().wording(),
                definition.columns());
        if (definition instanceof InlinedDef.Function function) {
            add("CREATE FUNCTION " + function.name().quoted() + StoredQuery.headerOf(function, catalog)
                    + (function.quoted() ? " AS\n" + Identifiers.literal(query) : "\nBEGIN ATOMIC " + query + "; END"));

        } else {
            add("CREATE VIEW " + definition.name().quoted() + (definition.asInvoker() ? " WITH (security_invoker)" : "")
                    + " AS\n" + query);
        }
    }

    private void write(Property property) {
        CatalogObject object = catalog.object(property.object()).orElseThrow();
        String target = object.kind().keywords() + " " + object.quoted()
                + (catalog.inlined(object.id()).orElse(null) instanceof InlinedDef.Function function
                        ? Clauses.list(Lists.map(function.signature(), SqlType::toSql))
                        : "");
        switch (property) {
            case Property.Owner owner
            when owner.role() != Roles.FIRST_USER.id() -> add("ALTER " + target + " OWNER TO " + role(owner.role()));
            // A replacement may have taken the column away.
            case Property.Comment comment
            when !comment.column().isEmpty()
                    && ColumnDef.indexOf(catalog.columnsOf(object.id()), comment.column()) < 0 -> {}
            case Property.Comment comment ->
                add("COMMENT ON "
                        + (comment.column().isEmpty()
                                ? target
                                : "COLUMN " + object.quoted() + "." + Identifiers.quote(comment.column()))
                        + " IS " + Identifiers.literal(comment.text()));
            case Property.Setting setting ->
                add("ALTER " + target + " SET "
                        + String.join(".", Lists.map(List.of(setting.name().split("\\.", -1)), Identifiers::quote))
                        + " = "
                        + (setting.name().equals("search_path")
                                ? setting.value().replaceAll("(?<=^|, )\"\"(?=,|$)", "''")
                                : Identifiers.literal(setting.value())));
            case Property.Renounced lost
            when object.kind() == ObjectKind.ROLE ->
                add("ALTER DEFAULT PRIVILEGES FOR " + target + " REVOKE " + lost.privilege() + " ON TABLES FROM "
                        + role(object.id()));
            // A new owner keeps what it had been granted.
            case Property.Renounced lost
            when !ownerOf(object).grants().getOrDefault(object.id(), List.of()).contains(lost.privilege()) ->
                add("REVOKE " + lost.privilege() + " ON "
                        + (object.kind() == ObjectKind.SCHEMA ? target : object.quoted()) + " FROM "
                        + role(ownerOf(object).id()));
            case Property.DefaultGrant rule ->
                add("ALTER DEFAULT PRIVILEGES FOR " + target
                        + catalog.object(rule.scope())
                                .filter(scope -> scope.kind() != ObjectKind.DATABASE)
                                .map(schema -> " IN SCHEMA " + schema.quoted())
                                .orElse("")
                        + " GRANT " + rule.privilege() + " ON TABLES TO " + role(rule.grantee()));
            default -> {}
        }
    }

    private RoleDef ownerOf(CatalogObject object) {
        return catalog.roles().find(catalog.rights().ownerOf(object.id())).orElseThrow();
    }

    private String role(long id) {
        return id == Roles.PUBLIC.id()
                ? "PUBLIC"
                : Identifiers.quote(catalog.roles().find(id).orElseThrow().name());
    }
}
