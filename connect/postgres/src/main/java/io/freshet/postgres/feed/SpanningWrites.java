package io.freshet.postgres.feed;

import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Judges where a transaction may have written before DDL that did not wait for it, and commit afterwards. Such DDL changes a
 * publication's entries or a type's labels or fields, or detaches a partition concurrently. See {@link OpenWriters}.
 */
final class SpanningWrites {
    private SpanningWrites() {}

    static Set<Long> leavesOf(Layout layout) {
        return layout.tables().stream()
                .flatMap(table -> table.leaves().stream())
                .map(Layout.Leaf::oid)
                .collect(Collectors.toSet());
    }

    /** The leaves whose copies could be sent another table's changes, or lack their own, however long they waited for writers. */
    static Set<Long> detachingIn(Layout layout) {
        return layout.tables().stream()
                .flatMap(table -> table.leaves().stream())
                .filter(Layout.Leaf::isBesideADetachment)
                .map(Layout.Leaf::oid)
                .collect(Collectors.toSet());
    }

    /**
     * The leaves that can have none, so that their copies need not wait. A new file, or joining a table, locks all writers out.
     *
     * @param spared those that could have none under the earlier description
     */
    static Set<Long> sparedIn(Layout now, Layout earlier, Set<Long> spared) {
        Map<Long, Layout.Table> tables = byOid(earlier.tables(), Layout.Table::oid);
        Set<Long> still = new HashSet<>();
        for (Layout.Table table : now.tables()) {
            Layout.Table old = tables.get(table.oid());
            if (old == null || !old.typeStamps().containsAll(table.typeStamps()) || hasLostUnnamedLeaf(old, table)) {
                continue;
            }
            Map<Long, Layout.Leaf> leaves = byOid(old.leaves(), Layout.Leaf::oid);
            Set<String> entries = old.entries();
            for (Layout.Leaf leaf : table.leaves()) {
                Layout.Leaf was = leaves.get(leaf.oid());
                boolean isUnchanged = was != null && was.stamp().equals(leaf.stamp());
                boolean lockedOut = was == null
                        ? entries.containsAll(leaf.entries())
                        : isUnchanged && was.storage().file() != leaf.storage().file();
                if ((isUnchanged && spared.contains(leaf.oid())) || (lockedOut && !leaf.isBesideADetachment())) {
                    still.add(leaf.oid());
                }
            }
        }
        return still;
    }

    /**
     * The tables whose copies may have got such writes wrong, if the release that took them did not wait. A snapshot's slot did wait, but its
     * position was not kept. It is that of a table which the publication has listed since it was made, and which was never copied afresh.
     */
    static List<Followed> mayHaveMissed(TableMapping ledger) {
        if (ledger.altered() == null) {
            return List.of();
        }
        long oldest = ledger.tables().stream()
                .mapToLong(SpanningWrites::sinceOf)
                .min()
                .orElse(0);
        boolean isSnapshot = ledger.tables().stream()
                .anyMatch(table -> sinceOf(table) == oldest
                        && !table.upstream().replaces()
                        && table.published().leaves().stream().anyMatch(Layout.Leaf::isListedAlone)
                        && !hasLaterEntry(table, ledger));
        return ledger.tables().stream()
                .filter(table -> (isSnapshot && sinceOf(table) == oldest)
                        ? table.isByLeaf() && hasLaterEntry(table, ledger)
                        : mayHaveMetSuchDdl(table, ledger))
                .toList();
    }

    private static boolean mayHaveMetSuchDdl(Followed table, TableMapping ledger) {
        return hasLaterEntry(table, ledger)
                || !table.published().typeStamps().isEmpty()
                || (table.published().partitioned()
                        && (!table.isByLeaf() || table.published().leaves().isEmpty()));
    }

    private static long sinceOf(Followed table) {
        return table.since() == null ? 0 : table.since();
    }

    private static boolean hasLaterEntry(Followed table, TableMapping ledger) {
        String madeBy = ledger.stamp().substring(ledger.stamp().indexOf(' '));
        return table.published().entries().stream().anyMatch(entry -> !entry.endsWith(madeBy));
    }

    /** Changes to a partition that has gone can't be told from the others', if they came under its table's name. */
    private static boolean hasLostUnnamedLeaf(Layout.Table old, Layout.Table now) {
        return !(old.namesItsLeaves() && now.namesItsLeaves())
                && !byOid(now.leaves(), Layout.Leaf::oid)
                        .keySet()
                        .containsAll(byOid(old.leaves(), Layout.Leaf::oid).keySet());
    }

    private static <T> Map<Long, T> byOid(List<T> all, Function<T, Long> oid) {
        return all.stream().collect(Collectors.toMap(oid, each -> each));
    }
}
