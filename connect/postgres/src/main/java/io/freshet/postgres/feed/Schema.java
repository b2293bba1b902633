package io.freshet.postgres.feed;

import io.freshet.catalog.Reference;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Description;
import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes Freshet's tables for a layout out of those that there were. A table whose rows can be kept is altered to match.
 * Any other gets a new id, so that no plan for the old copy ever reads the new one, and keeps only its identity.
 */
public final class Schema {

    /** A table's last definition, and the numbers that the server has for its visible columns, if they can be trusted. */
    private record Known(TableDef table, @Nullable List<Integer> numbers) {}

    private final SourceDef source;
    private final TableNames naming;
    private final Map<Long, Known> byOid = new HashMap<>();
    private final Map<String, TableDef> byName = new HashMap<>();

    /** The ids of the known tables that were another database's. Their namesakes take over their columns, but not their identities. */
    private final Set<Long> foreign = new HashSet<>();

    /** The identities that an earlier release gave to several tables. Each of those goes on as its last copy's id. */
    private final Set<Long> shared;

    /** The identities that nothing present is known to have, or known not to. No column takes them over. */
    private final Set<Long> unsure = new HashSet<>();

    private @Nullable Long salt;

    private Schema(SourceDef source, List<TableDef> known, TableNames naming, @Nullable Long salt) {
        Set<Long> seen = new HashSet<>();
        this.shared = known.stream()
                .map(TableDef::relation)
                .filter(relation -> !seen.add(relation))
                .collect(Collectors.toSet());
        this.naming = naming;
        this.source = source;
        this.salt = salt;
    }

    /** The tables of a new source. No moment comes before its first snapshot, so they can be read at any. */
    public static List<Followed> first(SourceDef source, Layout layout) {
        return new Schema(source, List.of(), TableNames.NONE, null)
                .follow(layout, 0, _ -> Optional.empty()).stream()
                        .map(table -> table.with(table.upstream().copied(0)))
                        .toList();
    }

    /** For a server whose oids mean what they did when these were described. Earlier releases made no salt where one was due. */
    static Schema byIdentity(SourceDef source, TableMapping known, TableNames naming) {
        Schema schema = new Schema(source, known.definitions(), naming, known.salt());
        known.tables()
                .forEach(table -> schema.byOid.put(
                        table.published().oid(), new Known(table.table(), numbersOf(table.published()))));
        if (known.formerNames() == null && !known.tables().stream().allMatch(schema::hasOwnIdentities)) {
            schema.salt = newId();
        }
        return schema;
    }

    /** For a log that has no ledger, or a RESYNC. The known tables say whether this is still the database that they came from. */
    static Schema byCatalog(SourceDef source, List<TableDef> known, TableNames naming, Layout layout, Past past) {
        Layout.Birth any =
                layout.tables().isEmpty() ? null : layout.tables().getFirst().birth();
        Upstream.Original first = known.isEmpty() ? null : known.getFirst().original();
        if (known.isEmpty() || known.getFirst().sqlName() == null || (first != null && first.witness() == null)) {
            return byName(source, known, naming, layout)
                    .doubting(new LostSchemas(source, known, layout).renamedColumns());
        }
        if (any == null || first == null || !first.database().equals(any.database())) {
            return elsewhere(source, known, naming, layout);
        }
        Schema schema = new Schema(source, known, naming, past == Past.ERASED ? newId() : first.salt());
        Map<Long, Long> births = layout.tables().stream()
                .collect(Collectors.toMap(
                        Layout.Table::oid,
                        table -> Check.notNull(table.birth(), "the birth").xid()));
        for (TableDef table : known) {
            Upstream.Original original = Check.notNull(table.original(), "the original");
            if (births.getOrDefault(original.oid(), original.birth()) == original.birth()) {
                schema.byOid.put(original.oid(), new Known(table, past == Past.ERASED ? null : original.numbers()));
                layout.table(original.oid())
                        .filter(_ -> past != Past.KEPT)
                        .ifPresent(now -> schema.doubting(new Renamings(source, table, now).since(original, past)));
            } else {
                // The table that has its oid now would get its identity too.
                schema.salt = newId();
            }
        }
        return schema;
    }

    /**
     * For another database, where no table can be shown to be the one that had its name. So each gets a new identity, and has no grant
     * until it is reattached. Views go by the names, unless those are in doubt.
     */
    private static Schema elsewhere(SourceDef source, List<TableDef> known, TableNames naming, Layout layout) {
        Schema schema = new Schema(source, known, naming.withoutOids(), newId());
        Lookalikes present = new Lookalikes(known, layout, schema.naming.giveTo(layout));
        for (TableDef table : known) {
            present.namesakeOf(table).ifPresent(now -> schema.doubting(present.movedIn(table, now)));
            schema.byName.put(table.name(), table);
            schema.foreign.add(table.id());
            schema.doubting(Stream.of(table.relation()).filter(_ -> present.mayBeRenamed(table)));
        }
        return schema;
    }

    /**
     * For a first snapshot, or the tables of an earlier release, which kept no more than their names. If a table or column takes over an
     * identity that its oid or number would not give it, that may be another's, so new ones are made with a new salt.
     */
    private static Schema byName(SourceDef source, List<TableDef> known, TableNames naming, Layout layout) {
        Schema schema = new Schema(source, known, naming.withoutOids(), null);
        Set<String> claimed = naming.claimed();
        known.stream()
                .filter(table -> claimed.contains(table.name()))
                .forEach(table -> schema.byName.put(table.name(), table));
        if (!schema.shared.isEmpty()
                || naming.passesLostName(layout)
                || !schema.follow(layout, 0, _ -> Optional.empty()).stream().allMatch(schema::hasOwnIdentities)) {
            schema.salt = newId();
        }
        return schema;
    }

    /** For a catalog out of a backup, since which any column may have taken another's name. */
    Schema restored(List<TableDef> known) {
        return doubting(LostSchemas.unnumberedColumns(known));
    }

    private boolean isUnsure(TableDef table, int place) {
        return unsure.contains(table.columnId(place))
                || unsure.contains(Reference.within(table.relation(), table.columnId(place)));
    }

    private Schema doubting(Stream<Long> columns) {
        if (unsure.addAll(columns.toList())) {
            salt = newId();
        }
        return this;
    }

    /** The identities that these tables and their columns may or may not stand for. */
    Set<Long> lostAmong(List<Followed> tables) {
        return Stream.concat(unsure.stream(), naming.lostAmong(tables)).collect(Collectors.toSet());
    }

    @Nullable
    Long salt() {
        return salt;
    }

    /** The names that none of these tables has been given, and that views may know others by. */
    List<TableNames.Claim> formerNames(List<Followed> tables) {
        return naming.besides(tables.stream().map(table -> table.table().name()).collect(Collectors.toSet()));
    }

    static long newId() {
        return Description.newId(ThreadLocalRandom.current());
    }

    /**
     * The tables, in the layout's order.
     *
     * @param position where the server stood once it had given the layout
     * @param keptSince for a table whose stored rows are to be kept, its description where the log stands
     */
    List<Followed> follow(Layout layout, long position, Function<Layout.Table, Optional<Layout.Table>> keptSince) {
        Map<Long, String> names = naming.giveTo(layout);
        Map<Long, Followed> tables = new LinkedHashMap<>();
        for (Layout.Table table : layout.tables()) {
            String name = Check.notNull(names.get(table.oid()), "the table's name");
            Known known = byOid.get(table.oid());
            TableDef before = lastDefinitionOf(table, name);
            List<Integer> places = table.columns().stream()
                    .map(column -> placeOf(column, known, before))
                    .map(place -> before != null && place >= 0 && isUnsure(before, place) ? -1 : place)
                    .toList();
            Layout.Table since = before == null || foreign.contains(before.id())
                    ? null
                    : keptSince.apply(table).orElse(null);
            TableDef altered = before == null || since == null ? null : alter(before, name, table, places);
            tables.put(
                    table.oid(),
                    altered == null
                            ? new Followed(table, define(before, name, table, places), null)
                            : new Followed(table, altered, table.equals(since) ? null : since));
        }
        return tables.values().stream()
                .map(table -> withHeirs(table, tables, position))
                .map(this::described)
                .toList();
    }

    private Followed described(Followed table) {
        Layout.Birth birth = table.published().birth();
        Known known = byOid.get(table.published().oid());
        Upstream.Original last = known == null ? null : known.table().original();
        List<String> key = table.published().otherKey();
        return table.with(table.upstream()
                .namedAfter(namesakesOf(table))
                .describing(
                        table.published().sqlName(),
                        key == null ? null : placesOf(key, table.table().columns()),
                        birth == null
                                ? null
                                : new Upstream.Original(
                                        birth.database(),
                                        table.published().oid(),
                                        birth.xid(),
                                        numbersOf(table.published()),
                                        saltInUse(),
                                        source.resyncs(),
                                        last == null ? null : last.witness(),
                                        last == null ? null : last.lastOldOid())));
    }

    private List<Long> namesakesOf(Followed table) {
        TableDef before = lastDefinitionOf(table.published(), table.table().name());
        List<Long> namesakes = new ArrayList<>();
        if (before != null && foreign.contains(before.id())) {
            namesakes.add(before.relation());
        }
        if (before != null && before.upstream() != null) {
            namesakes.addAll(before.upstream().namesakes());
        }
        if (namesakes.isEmpty()) {
            naming.lostHolderOf(table.table().name()).ifPresent(namesakes::add);
        }
        namesakes.removeIf(relation ->
                shared.contains(relation) || relation == table.table().relation());
        return namesakes;
    }

    private static List<Integer> numbersOf(Layout.Table table) {
        return table.columns().stream().map(Layout.Column::number).toList();
    }

    /** Where the column was in the table's last definition, or -1. */
    private static int placeOf(Layout.Column column, @Nullable Known known, @Nullable TableDef before) {
        if (known == null || known.numbers() == null) {
            return before == null ? -1 : ColumnDef.indexOf(before.columns(), column.name());
        }
        int index = known.numbers().indexOf(column.number());
        return index < 0 ? -1 : known.table().visiblePlaces().get(index);
    }

    /** The table with its stored rows as they are, or null if they can't be laid out so. */
    private @Nullable TableDef alter(TableDef before, String name, Layout.Table table, List<Integer> places) {
        TableDef next = before;
        for (int place : before.visiblePlaces()) {
            next = places.contains(place) ? next : next.withoutColumn(place);
        }
        List<ColumnDef> columns = new ArrayList<>(next.columns());
        List<Datum> backfill = new ArrayList<>(next.backfill());
        List<Long> ids = new ArrayList<>(
                IntStream.range(0, columns.size()).mapToObj(before::columnId).toList());
        int retypes = before.upstream() == null ? 0 : before.upstream().retypes();
        for (int i = 0; i < places.size(); i++) {
            Layout.Column column = table.columns().get(i);
            if (places.get(i) < 0) {
                columns.add(columnOf(table, column));
                backfill.add(Evidence.backfillOf(column).orElse(Datum.NULL));
                ids.add(identityOf(table, column));
            } else {
                SqlType was =
                        columns.set(places.get(i), columnOf(table, column)).type();
                if (!Evidence.areStoredAlike(was, column.type())) {
                    return null;
                }
                retypes += was.equals(column.type()) ? 0 : 1;
            }
        }
        Upstream upstream = new Upstream(
                relationOf(before),
                ids,
                retypes,
                before.copiedAt(),
                before.upstream() != null && before.upstream().replaces(),
                before.heirs(),
                table.collation(),
                table.encoding());
        TableDef altered = new TableDef(
                before.id(), before.source(), name, columns, before.primaryKey(), backfill, next.dropped(), upstream);
        boolean inOrder = altered.visibleColumns()
                .equals(table.columns().stream()
                        .map(column -> columnOf(table, column))
                        .toList());
        return inOrder && placesOf(table.key(), columns).equals(before.primaryKey()) ? altered : null;
    }

    private TableDef define(@Nullable TableDef before, String name, Layout.Table table, List<Integer> places) {
        List<ColumnDef> columns =
                table.columns().stream().map(column -> columnOf(table, column)).toList();
        List<Long> ids = IntStream.range(0, places.size())
                .mapToObj(i -> before == null || places.get(i) < 0
                        ? identityOf(table, table.columns().get(i))
                        : before.columnId(places.get(i)))
                .toList();
        return new TableDef(newId(), source.name(), name, columns, placesOf(table.key(), columns))
                .with(new Upstream(
                        before == null || foreign.contains(before.id()) ? identityOf(table) : relationOf(before),
                        ids,
                        0,
                        Upstream.COPYING,
                        before != null && wasEverWhole(before),
                        Upstream.Heirs.NONE,
                        table.collation(),
                        table.encoding()));
    }

    private long relationOf(TableDef before) {
        return shared.contains(before.relation()) ? before.id() : before.relation();
    }

    private static boolean wasEverWhole(TableDef table) {
        Upstream upstream = table.upstream();
        return upstream == null || upstream.replaces() || upstream.copiedAt() != Upstream.COPYING;
    }

    /** The same again for a table that has left the publication and come back. A restore may give its oid to another. */
    private long identityOf(Layout.Table table) {
        return identityOf(table.oid());
    }

    private long identityOf(long oid) {
        return identityOf(source, saltInUse(), oid);
    }

    private long saltInUse() {
        return salt == null ? source.resyncs() : salt;
    }

    static long identityOf(SourceDef source, long salt, long oid) {
        return idFrom(Hashing.combine(Hashing.combine(source.id(), salt), oid));
    }

    static long idFrom(long hash) {
        return hash >>> 2 | Description.LEAST_ID;
    }

    private long identityOf(Layout.Table table, Layout.Column column) {
        return Hashing.combine(identityOf(table), column.number());
    }

    private boolean hasOwnIdentities(Followed defined) {
        Layout.Table table = defined.published();
        return defined.table().relation() == identityOf(table)
                && defined.table().visiblePlaces().stream()
                        .map(defined.table()::columnId)
                        .toList()
                        .equals(table.columns().stream()
                                .map(column -> identityOf(table, column))
                                .toList());
    }

    private Followed withHeirs(Followed table, Map<Long, Followed> all, long position) {
        List<Long> relations = new ArrayList<>();
        List<String> unfollowed = new ArrayList<>();
        boolean rematched = false;
        for (Layout.Heir heir : table.published().heirs()) {
            Followed followed = all.get(heir.oid());
            if (followed == null) {
                unfollowed.add(heir.name());
            } else {
                relations.add(followed.table().relation());
                rematched |= isRematched(table, followed);
            }
        }
        Upstream.Heirs was = table.table().heirs();
        boolean partitioned = table.published().partitioned();
        boolean same = !rematched
                && was.equals(new Upstream.Heirs(relations, unfollowed, partitioned, Math.min(was.since(), position)));
        return same
                ? table
                : table.with(table.upstream().with(new Upstream.Heirs(relations, unfollowed, partitioned, position)));
    }

    /** Columns are inherited by name. A child that has been away may have another column under one of its parent's names. */
    private boolean isRematched(Followed parent, Followed child) {
        TableDef parentWas = keptDefinitionOf(parent);
        TableDef childWas = keptDefinitionOf(child);
        return parentWas != null
                && childWas != null
                && parentWas.visiblePlaces().stream()
                        .filter(parent.table().visiblePlaces()::contains)
                        .anyMatch(place -> namesakeIn(childWas, parentWas, place)
                                != namesakeIn(child.table(), parent.table(), place));
    }

    private static int namesakeIn(TableDef child, TableDef parent, int place) {
        return ColumnDef.indexOf(child.columns(), parent.columns().get(place).name());
    }

    /** The table's last definition, unless it is copied afresh. */
    private @Nullable TableDef keptDefinitionOf(Followed table) {
        TableDef before = lastDefinitionOf(table.published(), table.table().name());
        return before != null && before.id() == table.id() ? before : null;
    }

    private @Nullable TableDef lastDefinitionOf(Layout.Table table, String name) {
        Known known = byOid.get(table.oid());
        return known == null ? byName.get(name) : known.table();
    }

    /** NOT NULL can be dropped under a view, so only the key is declared to be. */
    private ColumnDef columnOf(Layout.Table table, Layout.Column column) {
        SqlType type = column.type().scalar().detail() instanceof TypeDetail.Enumeration theirs
                ? column.type()
                        .withDetail(new TypeDetail.Enumeration(
                                theirs.schema(),
                                theirs.name(),
                                theirs.labels(),
                                theirs.ids().stream().map(this::identityOf).toList()))
                : column.type();
        return new ColumnDef(column.name(), type, table.key().contains(column.name()), null);
    }

    private static List<Integer> placesOf(List<String> key, List<ColumnDef> columns) {
        return key.stream().map(part -> ColumnDef.indexOf(columns, part)).toList();
    }
}
