package io.freshet.postgres.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.postgres.server.Layout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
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
     */
    record Sender(Followed table, @Nullable EditEncoder encoder) {}

    /** What a message shows besides how to read its relation. */
    interface Findings {
        void doubt(Followed table, String reason);

        /** A relation that is not described has been written. */
        void stranger();
    }

    private record Relation(long oid, boolean logsWholeRows, List<String> names, LongList types, IntList identity) {}

    private final Long2ObjectMap<Followed> tables = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<List<String>> fields = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Sender> senders = new Long2ObjectOpenHashMap<>();
    private final Findings findings;
    /** The table whose partition the next message must describe. */
    private @Nullable Followed awaitingPartition;

    Senders(List<Followed> followed, Findings findings) {
        this.findings = findings;
        for (Followed table : followed) {
            table.published().leaves().forEach(leaf -> tables.put(leaf.oid(), table));
            for (Layout.Sender sender : table.published().senders()) {
                tables.put(sender.oid(), table);
                fields.put(sender.oid(), sender.fields());
            }
        }
    }

    /** The sender that the message names next, unless it is no part of a followed table. */
    @Nullable
    Sender next(ByteBuffer message) {
        awaitingPartition = null;
        return senders.get(Integer.toUnsignedLong(message.getInt()));
    }

    /** @param beforeDescription whether its transaction had committed when the tables were described */
    void describe(ByteBuffer message, boolean beforeDescription) {
        Relation relation = read(message);
        Followed table = tables.get(relation.oid());
        Followed parent = awaitingPartition;
        awaitingPartition = null;
        if (parent != null && (table == null || table.id() != parent.id())) {
            findings.doubt(parent, "it had a partition for a while");
        }
        if (table == null) {
            findings.stranger();
            return;
        }
        boolean isLeaf = table.published().leaf(relation.oid()).isPresent();
        if (isLeaf
                && beforeDescription
                && table.earlier() != null
                && table.earlier().leaf(relation.oid()).isEmpty()) {
            findings.doubt(table, "a partition that seemed new and empty had been written");
        }
        if (isLeaf
                && table.published().key().isEmpty()
                && !relation.logsWholeRows()
                && !relation.identity().isEmpty()) {
            findings.doubt(table, "it had a key for a while");
        }
        List<String> described = fields.get(relation.oid());
        if (described != null) {
            awaitingPartition = isLeaf ? null : table;
            List<String> names = namesNow(relation.names(), described);
            boolean fits = names != null
                    && hasTypes(table.published(), names, relation.types())
                    && (!isLeaf || logsKey(table, names, relation));
            senders.put(
                    relation.oid(),
                    new Sender(table, fits && names != null ? new EditEncoder(table.table(), names) : null));
        }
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
        return names.containsAll(table.key())
                && table.columns().stream()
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
                        .containsAll(table.published().key());
    }

    private static Relation read(ByteBuffer message) {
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

    private static String text(ByteBuffer message) {
        int end = message.position();
        while (message.get(end) != 0) {
            end++;
        }
        byte[] bytes = new byte[end - message.position()];
        message.get(bytes).get();
        return new String(bytes, UTF_8);
    }
}
