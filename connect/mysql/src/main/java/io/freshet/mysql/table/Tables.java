package io.freshet.mysql.table;

import io.freshet.connect.api.Description;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Part;
import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A database's tables, as the log keeps them.
 *
 * @param leftOut the tables and columns that can't be followed, and why
 */
public record Tables(long revision, List<Followed> all, List<String> leftOut) implements Description {
    public static final Tables NONE = new Tables(0, List.of(), List.of());

    private static final Codec<Tables> CODEC = Codec.of(Tables.class);

    public static Tables of(Origin origin) {
        return CODEC.decode(Check.notNull(origin.tables(), "the tables"));
    }

    public Optional<Followed> named(String name) {
        return all.stream().filter(table -> table.name().equals(name)).findFirst();
    }

    /** The next revision, with these tables. Those that this one has keep what capture has recorded of their copies. */
    public Tables followedBy(Tables later) {
        return new Tables(
                revision + 1,
                later.all.stream()
                        .map(table -> named(table.name())
                                .map(known -> known.id() == table.id() ? known : replacing(known.table(), table))
                                .orElse(table))
                        .toList(),
                later.leftOut);
    }

    /**
     * For a new snapshot of them all. A table that is as it was keeps its id, so that its views take only the difference.
     *
     * @param forgotten the catalog's tables, if views may hold rows of those that these never had; and otherwise none
     */
    public Tables renewedAs(Tables present, long lastRevision, List<TableDef> forgotten) {
        return new Tables(
                Math.max(revision, lastRevision) + 1,
                present.all.stream()
                        .map(table -> forgotten.stream()
                                .filter(shown -> shown.name().equals(table.name()))
                                .findFirst()
                                .map(shown -> replacing(shown, table))
                                .or(() -> named(table.name())
                                        .map(known -> forgotten.isEmpty() && known.isShapedLike(table)
                                                ? table.with(known.table())
                                                : replacing(known.table(), table)))
                                .orElse(table))
                        .toList(),
                present.leftOut);
    }

    /** The definitions for a new source. No moment comes before its first snapshot, so they can be read at any. */
    public List<TableDef> firstDefinitions() {
        return all.stream()
                .map(table -> table.table().with(table.upstream().copied(0)))
                .toList();
    }

    @Override
    public List<TableDef> definitions() {
        return all.stream().map(Followed::table).toList();
    }

    @Override
    public Map<Long, List<Part>> parts() {
        return all.stream().collect(Collectors.toMap(Followed::id, _ -> List.of(Followed.WHOLE)));
    }

    @Override
    public Set<Long> lostIdentities() {
        return Set.of();
    }

    @Override
    public Tables redefining(Map<Long, Upstream> tables) {
        return new Tables(
                revision + 1,
                all.stream()
                        .map(table -> table.with(table.table().with(tables.getOrDefault(table.id(), table.upstream()))))
                        .toList(),
                leftOut);
    }

    @Override
    public byte[] encode() {
        return CODEC.encode(this);
    }

    private static Followed replacing(TableDef before, Followed table) {
        Upstream was = Check.notNull(before.upstream(), "the table's upstream");
        boolean wasEverWhole = was.replaces() || was.copiedAt() != Upstream.COPYING;
        return table.with(table.table()
                .with(Describer.upstreamOf(
                        table.table().relation(), table.table().columns(), wasEverWhole)));
    }
}
