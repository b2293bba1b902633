package io.freshet.postgres.server;

import io.freshet.core.Check;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.postgres.server.CatalogRows.ColumnRow;
import io.freshet.postgres.server.CatalogRows.Entry;
import io.freshet.postgres.server.CatalogRows.Header;
import io.freshet.postgres.server.CatalogRows.Node;
import io.freshet.postgres.server.CatalogRows.TableRow;
import io.freshet.postgres.server.CatalogRows.TypePart;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides what of each published table can be followed, from the catalog as one snapshot has it. */
final class Description {
    /** The first version that can publish generated columns, and that minds if a replica identity's are not. */
    private static final int KNOWS_GENERATED = 18;

    private final Session session;
    private final String name;
    private final Header header;
    private final @Nullable String database;
    private final Families families;
    private final Types types;
    private final Map<Long, TableRow> rows;
    private final Map<Long, List<ColumnRow>> columns;
    private final Map<Long, List<TypePart>> typeParts;
    private final Set<String> problems = new LinkedHashSet<>();
    private final List<String> omissions = new ArrayList<>();
    private final List<String> asText = new ArrayList<>();

    Description(Session session, String publication) throws SQLException {
        CatalogRows catalog = new CatalogRows(session);
        this.session = session;
        this.name = Session.identifier(publication);
        this.header = catalog.header(publication);
        this.database = catalog.database();
        this.families = new Families(header, catalog.nodes(header));
        this.types = new Types(session);
        List<Long> oids = families.tables().stream()
                .flatMap(table -> Stream.concat(families.ancestry(table).stream(), families.tree(table)))
                .map(Node::oid)
                .distinct()
                .toList();
        this.rows = catalog.tables(oids).stream().collect(Collectors.toMap(TableRow::oid, row -> row));
        List<ColumnRow> all = catalog.columns(oids);
        this.columns = all.stream().collect(Collectors.groupingBy(ColumnRow::table));
        this.typeParts = catalog
                .typeParts(all.stream().map(ColumnRow::type).distinct().toList())
                .stream()
                .collect(Collectors.groupingBy(TypePart::whole));
    }

    Publication publication() throws SQLException {
        List<Layout.Table> tables = new ArrayList<>();
        for (Node table : families.tables()) {
            describe(table).ifPresent(tables::add);
        }
        Layout layout = new Layout(header.stamp(), tables);
        for (Layout.Table table : tables) {
            table.heirs().stream()
                    .filter(heir -> layout.table(heir.oid()).isEmpty())
                    .forEach(heir -> omissions.add("table " + heir.name() + " inherits from " + table
                            + " and is not followed, so that one can be read only with ONLY: publish the child too"));
        }
        Set<Long> relations = new TreeSet<>(rows.keySet());
        Set<Long> typeOids = new TreeSet<>();
        typeParts.values().stream().flatMap(List::stream).forEach(part -> {
            relations.add(part.fields());
            typeOids.add(part.part());
        });
        return new Publication(layout, List.copyOf(problems), omissions, asText, relations, typeOids);
    }

    private Optional<Layout.Table> describe(Node table) throws SQLException {
        TableRow row = rowOf(table);
        List<Node> leaves = families.leavesOf(table);
        List<Layout.Sender> senders = (leaves.isEmpty()
                        ? Stream.of(table)
                        : leaves.stream().map(families::senderOf).distinct())
                .map(sender -> new Layout.Sender(sender.oid(), fieldsOf(sender)))
                .toList();
        List<Layout.Column> followed = new ArrayList<>();
        for (ColumnRow column : columnsOf(table)) {
            if (senders.stream().allMatch(sender -> sender.fields().contains(column.name()))) {
                followed.add(map(row, column, leaves));
            } else if (!column.generated().isEmpty()) {
                omissions.add("column " + nameOf(row, column) + " is generated, and PostgreSQL does not send it: "
                        + remedyFor(column));
            }
        }
        leaves.stream().filter(Node::logged).forEach(this::warnOfRefusedWrites);
        if (followed.isEmpty()) {
            omissions.add("table " + row.sqlName() + " has no column that is published");
            return Optional.empty();
        }
        List<String> declared = keyOf(row, leaves, followed);
        boolean namesLeaves =
                leaves.stream().allMatch(leaf -> families.senderOf(leaf).equals(leaf));
        Optional<SharedKey> shared =
                declared.isEmpty() && !namesLeaves ? sharedKeyOf(table, leaves, followed) : Optional.empty();
        List<String> key = shared.map(SharedKey::columns).orElse(declared);
        Map<Long, List<String>> ownKeys = new HashMap<>();
        if (table.isPartitioned() && key.isEmpty() && namesLeaves) {
            leaves.forEach(leaf -> ownKeys.put(leaf.oid(), keyOf(rowOf(leaf), List.of(leaf), followed)));
            ownKeys.values().removeIf(List::isEmpty);
        }
        Map<Long, Long> indexes = new HashMap<>(shared.map(SharedKey::indexes).orElse(Map.of()));
        for (Node leaf : leaves) {
            if (!declared.isEmpty() || ownKeys.containsKey(leaf.oid())) {
                indexes.put(leaf.oid(), (declared.isEmpty() ? rowOf(leaf) : row).keyIndex());
            }
        }
        List<String> objections = objectionsTo(row, leaves, leaf -> !key.isEmpty() || ownKeys.containsKey(leaf.oid()));
        problems.addAll(objections);
        return !objections.isEmpty()
                ? Optional.empty()
                : Optional.of(new Layout.Table(
                        table.oid(),
                        row.schema(),
                        row.name(),
                        families.tree(table).map(node -> rowOf(node).stamp()).collect(Collectors.joining(" ")),
                        table.isPartitioned(),
                        row.highestColumn(),
                        row.highestColumn() - columnsOf(table).size(),
                        followed,
                        key,
                        leaves.stream()
                                .map(leaf -> leafOf(leaf, ownKeys.get(leaf.oid()), indexes.get(leaf.oid())))
                                .toList(),
                        senders,
                        families.heirsOf(table).stream()
                                .map(heir -> new Layout.Heir(heir.oid(), heir.name()))
                                .toList(),
                        types.defaultCollation(),
                        types.encoding(),
                        otherKeyOf(row, key, followed),
                        database == null ? null : new Layout.Birth(database, row.birth())));
    }

    private static @Nullable List<String> otherKeyOf(TableRow table, List<String> key, List<Layout.Column> followed) {
        List<String> primary = table.primaryKey();
        boolean published = followed.stream().map(Layout.Column::name).toList().containsAll(primary);
        return published && !primary.isEmpty() && !Set.copyOf(primary).equals(Set.copyOf(key)) ? primary : null;
    }

    /** Changes that come under the table's name don't say which partition they are to, so one's own key must do for all. */
    private Optional<SharedKey> sharedKeyOf(Node table, List<Node> leaves, List<Layout.Column> followed)
            throws SQLException {
        List<Set<String>> logged = leaves.stream()
                .map(this::rowOf)
                .filter(leaf -> !leaf.logsWholeRows() && !leaf.logsNothing())
                .map(leaf -> Set.copyOf(leaf.key()))
                .distinct()
                .toList();
        List<String> names = followed.stream().map(Layout.Column::name).toList();
        if (logged.size() != 1 || !names.containsAll(logged.getFirst())) {
            return Optional.empty();
        }
        return SharedKey.of(
                session,
                names.stream().filter(logged.getFirst()::contains).toList(),
                table.oid(),
                families.tree(table).map(Node::oid).toList(),
                leaves.stream().map(Node::oid).toList());
    }

    private Layout.Leaf leafOf(Node leaf, @Nullable List<String> ownKey, @Nullable Long keyIndex) {
        Entry entry = families.entryOf(families.senderOf(leaf));
        return new Layout.Leaf(
                leaf.oid(),
                families.stampOf(leaf),
                entry != null && entry.hasFilter() ? entry.oid() : 0,
                rowOf(leaf).storage(),
                ownKey,
                keyIndex);
    }

    private List<String> fieldsOf(Node sender) {
        Entry entry = families.entryOf(sender);
        return entry != null && !entry.columns().isEmpty()
                ? namesOf(sender, entry.columns())
                : columnsOf(sender).stream()
                        .filter(column -> column.generated().isEmpty()
                                || (column.generated().equals("s") && header.sendsGenerated()))
                        .map(ColumnRow::name)
                        .toList();
    }

    private Layout.Column map(TableRow table, ColumnRow column, List<Node> leaves) throws SQLException {
        SqlType type = types.map(column.type(), column.modifier(), column.collation(), column.dimensions());
        if (type.scalar().kind() == TypeKind.OPAQUE) {
            asText.add(nameOf(table, column) + " (" + column.typeName() + ")");
        }
        List<Optional<String>> inOlderRows = leaves.stream()
                .flatMap(leaf -> columnsOf(leaf).stream())
                .filter(own -> own.name().equals(column.name()))
                .map(own -> Optional.ofNullable(own.inOlderRows()))
                .distinct()
                .toList();
        List<String> typeStamps = typeParts.getOrDefault(column.type(), List.of()).stream()
                .flatMap(part -> part.stamps().stream())
                .toList();
        return new Layout.Column(
                column.name(),
                column.number(),
                type,
                column.type(),
                column.stamp(),
                typeStamps,
                inOlderRows.size() == 1 ? inOlderRows.getFirst().orElse(null) : null,
                inOlderRows.size() > 1 ? true : null);
    }

    private String remedyFor(ColumnRow generated) {
        return generated.generated().equals("s") && header.version() >= KNOWS_GENERATED
                ? "run ALTER PUBLICATION " + name + " SET (publish_generated_columns = stored)"
                : "write its expression in the view";
    }

    /** The table's key, if that is published and comes with every change that needs it. */
    private List<String> keyOf(TableRow table, List<Node> leaves, List<Layout.Column> followed) {
        boolean usable = followed.stream().map(Layout.Column::name).toList().containsAll(table.key())
                && leaves.stream()
                        .map(this::rowOf)
                        .allMatch(leaf -> leaf.logsWholeRows()
                                || leaf.logsNothing()
                                || leaf.key().containsAll(table.key()));
        return usable ? table.key() : List.of();
    }

    private List<String> objectionsTo(TableRow table, List<Node> leaves, Predicate<Node> hasKey) {
        String what = "table " + table.sqlName();
        List<String> found = new ArrayList<>();
        if (!table.schemaUsable()) {
            found.add(what + " can't be read: run GRANT USAGE ON SCHEMA " + Session.identifier(table.schema()) + " TO "
                    + header.user());
        }
        if (!table.readable()) {
            found.add(what + " can't be read: run GRANT SELECT ON " + table.sqlName() + " TO " + header.user());
        }
        if (table.hasPolicies()) {
            found.add(what + " has row-level security, which decoding ignores: run ALTER ROLE " + header.user()
                    + " BYPASSRLS");
        }

        for (Node leaf : leaves) {
            TableRow row = rowOf(leaf);
            if (leaf.kind().equals("f") || !leaf.logged()) {
                found.add("partition " + leaf.name() + " is foreign or unlogged, so its changes can't be decoded");
            } else if (!hasKey.test(leaf) && !row.logsWholeRows() && !row.logsNothing()) {
                found.add(what + " has no key that is published and logged for all its rows: run ALTER TABLE "
                        + leaf.name() + " REPLICA IDENTITY FULL");
            }
        }
        return found;
    }

    /** PostgreSQL accepts these publications, and refuses the user's own writes only when they come. */
    private void warnOfRefusedWrites(Node leaf) {
        TableRow row = rowOf(leaf);
        Node sender = families.senderOf(leaf);
        Entry entry = families.entryOf(sender);
        List<String> identity = row.logsWholeRows()
                ? columnsOf(leaf).stream().map(ColumnRow::name).toList()
                : row.key();
        String full = "run ALTER TABLE " + leaf.name() + " REPLICA IDENTITY FULL";
        String reason = null;
        if (row.logsNothing()) {
            reason = row.key().isEmpty()
                    ? "has no primary key that is checked at once, nor another replica identity: add one, or " + full
                    : "does not log its key: run ALTER TABLE " + leaf.name() + " REPLICA IDENTITY DEFAULT";
        } else if (entry != null
                && !entry.columns().isEmpty()
                && (row.logsWholeRows() || !fieldsOf(sender).containsAll(identity))) {
            reason =
                    "has a column list that does not cover its replica identity: take the list away, or give the table a key within it";
        } else if (entry != null && !identity.containsAll(namesOf(sender, entry.filtered()))) {
            reason = "has a row filter on a column outside its replica identity: filter in a view instead, or " + full;
        } else if (header.version() >= KNOWS_GENERATED && !fieldsOf(sender).containsAll(identity)) {
            reason =
                    "has a generated column in its replica identity that is not published: publish it if it is stored, or give the table a key without it";
        }
        if (reason != null && !leaf.kind().equals("f")) {
            problems.add("publication " + name + " makes PostgreSQL refuse every UPDATE and DELETE on a table, because "
                    + row.sqlName() + " " + reason);
        }
    }

    private List<String> namesOf(Node table, List<Long> numbers) {
        return columnsOf(table).stream()
                .filter(column -> numbers.contains((long) column.number()))
                .map(ColumnRow::name)
                .toList();
    }

    private TableRow rowOf(Node node) {
        return Check.notNull(rows.get(node.oid()), "the table's row");
    }

    private List<ColumnRow> columnsOf(Node node) {
        return columns.getOrDefault(node.oid(), List.of());
    }

    private static String nameOf(TableRow table, ColumnRow column) {
        return table.sqlName() + "." + Session.identifier(column.name());
    }
}
