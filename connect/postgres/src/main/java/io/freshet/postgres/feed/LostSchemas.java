package io.freshet.postgres.feed;

import io.freshet.catalog.Reference;
import io.freshet.catalog.SourceDef;
import io.freshet.core.Hashing;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The first two releases' catalogs don't say which schema a table was of. But they made its identity from its oid, so the
 * server's table can be recognized for as long as it has that.
 */
final class LostSchemas {
    private final SourceDef source;
    private final List<TableDef> known;
    private final Layout layout;
    private final Map<String, List<Layout.Table>> byName = new HashMap<>();
    private final Map<Long, Layout.Table> byIdentity = new HashMap<>();

    LostSchemas(SourceDef source, List<TableDef> known, Layout layout) {
        this.source = source;
        this.known = known.stream().filter(table -> table.sqlName() == null).toList();
        this.layout = layout;
        for (Layout.Table table : layout.tables()) {
            Stream.iterate(table.name(), name -> TableNames.longer(table, name))
                    .limit(3)
                    .forEach(name ->
                            byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(table));
            LongStream.rangeClosed(0, source.resyncs())
                    .forEach(resyncs -> byIdentity.put(Schema.identityOf(source, resyncs, table.oid()), table));
        }
    }

    /**
     * The table that is called on the server as this one was, if that can be told. A table that has the oid under another name may
     * have been renamed, or have got that oid from a dump.
     */
    Optional<Layout.Table> namesakeOf(TableDef known) {
        List<Layout.Table> candidates = byName.getOrDefault(known.name(), List.of());
        return originalOf(known)
                .flatMap(original -> candidates.contains(original)
                        ? Optional.of(original)
                        : candidates.stream()
                                .filter(table ->
                                        table.schema().equals(original.schema()) && isBorrowed(known, original))
                                .findFirst());
    }

    /** Release 0.2.0 could give a table the identity of another that it followed too. */
    private boolean isBorrowed(TableDef table, Layout.Table owner) {
        return known.stream()
                .anyMatch(other -> other.relation() == table.relation()
                        && byName.getOrDefault(other.name(), List.of()).contains(owner));
    }

    /** The {@link Renamings} in the tables that are recognized. */
    Stream<Long> renamedColumns() {
        return known.stream()
                .flatMap(table -> Stream.ofNullable(byIdentity.get(table.relation()))
                        .flatMap(now -> new Renamings(source, table, now).sinceEarlierRelease()));
    }

    /** The columns of which release 0.1.0 kept only the names. Those of a key are part of their table's identity. */
    static Stream<Long> unnumberedColumns(List<TableDef> known) {
        return known.stream()
                .filter(table -> table.upstream() == null)
                .flatMap(table -> table.visiblePlaces().stream()
                        .filter(place -> !table.primaryKey().contains(place))
                        .map(place -> Reference.within(table.relation(), table.columnId(place))));
    }

    Optional<Layout.Table> originalOf(TableDef known) {
        return Optional.ofNullable(byIdentity.get(known.relation()))
                .or(() -> Stream.concat(byName.getOrDefault(known.name(), List.of()).stream(), layout.tables().stream())
                        .filter(table -> Stream.of(table.name(), known.name())
                                .anyMatch(name -> firstReleasesIdentity(table, name, known) == known.relation()))
                        .findFirst());
    }

    private long firstReleasesIdentity(Layout.Table table, String name, TableDef known) {
        String sqlName = Session.identifier(table.schema()) + "." + Session.identifier(name);
        long hash = Hashing.combine(Hashing.combine(source.id(), table.oid()), sqlName.hashCode());
        for (int place : known.primaryKey()) {
            ColumnDef part = known.columns().get(place);
            int number = table.column(part.name()).map(Layout.Column::number).orElse(0);
            hash = Hashing.combine(
                    Hashing.combine(hash, number),
                    part.type().storedAs().toString().hashCode());
        }
        return Schema.idFrom(hash);
    }
}
