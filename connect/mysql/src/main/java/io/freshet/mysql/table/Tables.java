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
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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

    public Map<String, Followed> byName() {
        return all.stream().collect(Collectors.toMap(Followed::name, table -> table));
    }

    public Set<Long> ids() {
        return all.stream().map(Followed::id).collect(Collectors.toSet());
    }

    /** The next revision, with these tables. Those that this one has keep what capture has recorded of their copies. */
    public Tables followedBy(Tables later, Identities identities) {
        Map<String, Followed> known = byName();
        return new Tables(
                revision + 1,
                later.all.stream()
                        .map(table -> {
                            Followed last = known.get(table.name());
                            return last == null
                                    ? (leavesOut(table.name()) ? identities.suspecting() : identities)
                                            .give(table, null, false)
                                    : last.id() == table.id() ? last : replacing(last.table(), table, identities);
                        })
                        .toList(),
                later.leftOut);
    }

    /**
     * For a new snapshot of them all. A table that is as it was keeps its id, so that its views take only the difference.
     *
     * @param forgotten whether views may hold rows of the catalog's tables that these never had
     */
    public Tables renewedAs(Tables present, boolean forgotten, Identities identities) {
        Map<String, Followed> known = byName();
        return new Tables(
                Math.max(revision, identities.catalog().revisionOf(identities.source())) + 1,
                present.all.stream()
                        .map(table -> renewed(table, known.get(table.name()), forgotten, identities))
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

    /** How {@link #leftOut} begins its reason for a table. */
    static String leftOutBecause(String table) {
        return "table " + table + " is left out, because ";
    }

    private boolean leavesOut(String table) {
        String start = leftOutBecause(table);
        return leftOut.stream().anyMatch(reason -> reason.startsWith(start));
    }

    private static Followed renewed(Followed table, @Nullable Followed last, boolean forgotten, Identities identities) {
        TableDef shown = identities
                .catalog()
                .table(identities.source().name(), table.name())
                .orElse(null);
        if (forgotten && shown != null) {
            return replacing(shown, table, identities);
        }
        if (last == null) {
            // The tables that CREATE SOURCE defined may have been granted before the first snapshot.
            return identities.give(
                    table, identities.catalog().revisionOf(identities.source()) == 0 ? shown : null, false);
        }
        return !forgotten && last.isShapedLike(table) && !identities.lapses(table.name())
                ? table.with(last.table())
                : replacing(last.table(), table, identities);
    }

    private static Followed replacing(TableDef before, Followed table, Identities identities) {
        Upstream was = Check.notNull(before.upstream(), "the table's upstream");
        return identities.give(table, before, was.replaces() || was.copiedAt() != Upstream.COPYING);
    }
}
