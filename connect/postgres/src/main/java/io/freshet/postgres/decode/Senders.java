package io.freshet.postgres.decode;

import io.freshet.connect.api.Standing;
import io.freshet.core.Check;
import io.freshet.postgres.server.CodePage;
import io.freshet.postgres.server.Layout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the stream has said of the relations whose changes it carries. A Relation message describes one as it was when the
 * change was made, so it can show what the catalog no longer does.
 */
final class Senders {
    /**
     * How to read a relation's changes.
     *
     * @param encoder null if they can't be trusted to be the table's as it is described
     * @param filtered whether the publication has a row filter on some of the table
     * @param keyed whether its rows have a key
     */
    record Sender(Followed table, @Nullable EditEncoder encoder, boolean filtered, boolean keyed) {
        /** The most that the rows can come to which the log will add to a change of this type. */
        long oldRowBytes(byte type, Standing log) {
            return type == 'I' || encoder == null ? 0 : 2L * Math.max(encoder.widestRow(), log.widestRow(table.id()));
        }
    }

    /** What a message shows besides how to read its relation. */
    interface Findings {
        void doubt(Followed table, String reason);

        /** A relation that is not described has been written. */
        void stranger();

        /** Returns once the tables have been described again, if they have been altered. */
        void lookAgain() throws SQLException, InterruptedException;
    }

    private record Relation(long oid, boolean logsWholeRows, List<String> names, LongList types, IntList identity) {}

    private final Outbox outbox;
    private final Findings findings;
    private final Charset charset;
    private final Long2ObjectMap<Relation> relations = new Long2ObjectOpenHashMap<>();
    // These follow from the description.
    private final Long2ObjectMap<Followed> tables = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<List<String>> fields = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Sender> senders = new Long2ObjectOpenHashMap<>();
    private Outbox.Tables described = Outbox.Tables.NONE;
    /** The partitioned table whose partition the next message must describe, or 0. */
    private long awaitingPartition;

    Senders(Outbox outbox, Findings findings, @Nullable CodePage codePage) {
        this.charset = codePage == null ? StandardCharsets.UTF_8 : codePage.charset();
        this.outbox = outbox;
        this.findings = findings;
    }

    /** Whether the description is known to be newer than a commit. */
    boolean isDescribedAfter(long commitStart) {
        return commitStart < described.describedAt();
    }

    /** Null if the relation is no part of a followed table. */
    @Nullable
    Sender of(long oid) {
        awaitingPartition = 0;
        adoptDescription();
        Sender known = senders.get(oid);
        return known != null || !fields.containsKey(oid) ? known : senders.computeIfAbsent(oid, _ -> senderOf(oid));
    }

    void describe(ByteBuffer message, long commitStart) throws SQLException, InterruptedException {
        Relation relation = read(message);
        long oid = relation.oid();
        relations.put(oid, relation);
        senders.remove(oid);
        adoptDescription();
        if (!tables.containsKey(oid)) {
            findings.stranger();
        }
        if (tables.containsKey(oid)
                ? fields.containsKey(oid) && !isAsDescribed(relation)
                : !isDescribedAfter(commitStart)) {
            findings.lookAgain();
            adoptDescription();
        }
        Followed table = tables.get(oid);
        Followed parent = tables.get(awaitingPartition);
        if (parent != null && (table == null || table.id() != parent.id())) {
            findings.doubt(parent, "it had a partition for a while");
        }
        boolean isLeaf = table != null && table.published().leaf(oid).isPresent();
        awaitingPartition = table == null || isLeaf ? 0 : oid;
        if (isLeaf
                && !table.isByLeaf()
                && isDescribedAfter(commitStart)
                && table.earlier() != null
                && table.earlier().leaf(oid).isEmpty()) {
            findings.doubt(table, "a partition that seemed new and empty had been written");
        }
        if (isLeaf
                && table.keyOf(oid).isEmpty()
                && !relation.logsWholeRows()
                && !relation.identity().isEmpty()) {
            findings.doubt(table, "it had a key for a while");
        }
        if (isLeaf && !fields.containsKey(oid) && !logsKeyOfRoot(table, relation)) {
            findings.doubt(table, "a partition had another replica identity for a while");
        }
    }

    @SuppressWarnings("ReferenceEquality") // This is asked for every change.
    private void adoptDescription() {
        Outbox.Tables latest = outbox.tables();
        if (latest != described) {
            described = latest;
            tables.clear();
            fields.clear();
            senders.clear();
            for (Followed table : latest.followed()) {
                table.published().leaves().forEach(leaf -> tables.put(leaf.oid(), table));
                for (Layout.Sender sender : table.published().senders()) {
                    tables.put(sender.oid(), table);
                    fields.put(sender.oid(), sender.fields());
                }
            }
        }
    }

    private boolean isAsDescribed(Relation relation) {
        return relation.names().size() == fields.get(relation.oid()).size()
                && senderOf(relation.oid()).encoder() != null;
    }

    private Sender senderOf(long oid) {
        Followed table = tables.get(oid);
        Relation relation = Check.notNull(relations.get(oid), "the relation's description");
        List<String> names = namesNow(relation.names(), fields.get(oid));
        // If a table is kept leaf by leaf, a change under its own name is of a partition that it doesn't have.
        boolean fits = names != null
                && names.containsAll(table.keyOf(oid))
                && hasTypes(table.published(), names, relation.types())
                && (table.published().leaf(oid).isEmpty() ? !table.isByLeaf() : logsKey(table, names, relation));
        return new Sender(
                table,
                fits && names != null ? table.encoderFor(oid, names) : null,
                table.published().leaves().stream().anyMatch(leaf -> leaf.filter() != 0),
                !table.keyOf(oid).isEmpty());
    }

    /**
     * Columns keep their order, and a table that has both gained and lost some is copied afresh. So as many columns are the
     * same ones, whatever they were called. Fewer lack the latest, and more have some that were dropped.
     */
    private static @Nullable List<String> namesNow(List<String> sent, List<String> described) {
        if (sent.size() == described.size()) {
            return described;
        }
        return (sent.size() < described.size()
                        ? described.subList(0, sent.size()).equals(sent)
                        : sent.containsAll(described))
                ? sent
                : null;
    }

    private static boolean hasTypes(Layout.Table table, List<String> names, LongList types) {
        return table.columns().stream()
                .allMatch(column -> !names.contains(column.name())
                        || column.isWrittenAs(types.getLong(names.indexOf(column.name()))));
    }

    /** With no replica identity at all, PostgreSQL lets no row be changed. */
    private static boolean logsKey(Followed table, List<String> names, Relation relation) {
        return relation.identity().isEmpty()
                || relation.identity()
                        .intStream()
                        .mapToObj(names::get)
                        .toList()
                        .containsAll(table.keyOf(relation.oid()));
    }

    /**
     * A partition's columns had the names that its root's had in the message before, and the root's are known by their places. Under a
     * column list, the server may describe other columns of the partition than it sends.
     */
    private boolean logsKeyOfRoot(Followed table, Relation partition) {
        Relation root = relations.get(table.published().oid());
        List<String> now = root == null ? null : namesNow(root.names(), fields.getOrDefault(root.oid(), List.of()));
        if (root == null || now == null || !now.containsAll(table.keyOf(partition.oid()))) {
            return false;
        }
        return partition.identity().isEmpty()
                || table.keyOf(partition.oid()).stream()
                        .mapToInt(key -> partition.names().indexOf(root.names().get(now.indexOf(key))))
                        .allMatch(place -> place < 0 || partition.identity().contains(place));
    }

    private Relation read(ByteBuffer message) {
        long oid = Integer.toUnsignedLong(message.getInt());
        text(message);
        text(message);
        Relation relation =
                new Relation(oid, message.get() == 'f', new ArrayList<>(), new LongArrayList(), new IntArrayList());
        for (int count = message.getShort(); count > 0; count--) {
            if (message.get() != 0) {
                relation.identity().add(relation.names().size());
            }
            relation.names().add(text(message));
            relation.types().add(Integer.toUnsignedLong(message.getInt()));
            message.getInt();
        }
        return relation;
    }

    private String text(ByteBuffer message) {
        int end = message.position();
        while (message.get(end) != 0) {
            end++;
        }
        byte[] bytes = new byte[end - message.position()];
        message.get(bytes).get();
        return new String(bytes, charset);
    }
}
