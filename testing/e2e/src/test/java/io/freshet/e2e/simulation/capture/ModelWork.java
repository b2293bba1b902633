package io.freshet.e2e.simulation.capture;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes up tables, and transactions on them. */
final class ModelWork {
    /** It gets no DDL, so that its rows can be followed through the log alone. */
    static final String STEADY = "t";

    static final List<String> CHANGING = List.of("plain", "parts", "bag", "logs");

    private static final int KEYS_IN_A_LEAF = 24;

    /**
     * What one commit does.
     *
     * @param altered the table as DDL has left it, before the writes
     * @param truncates whether the stream says that this DDL has emptied it
     */
    record Transaction(@Nullable ModelTable altered, boolean truncates, List<ModelTable.Write> writes) {
        Map<String, ModelTable> applyTo(Map<String, ModelTable> before) {
            Map<String, ModelTable> after = new TreeMap<>(before);
            if (altered != null) {
                after.put(altered.name(), altered);
            }
            writes.forEach(
                    write -> after.put(write.table(), after.get(write.table()).after(write)));
            return after;
        }

        boolean touches(String table) {
            return (altered != null && altered.name().equals(table))
                    || writes.stream().anyMatch(write -> write.table().equals(table));
        }

        /** Whether it would have to wait for one of the other's locks. */
        boolean conflictsWith(Transaction other) {
            return (altered != null && other.touches(altered.name()))
                    || (other.altered != null && touches(other.altered.name()))
                    || !Collections.disjoint(locks(), other.locks());
        }

        private List<String> locks() {
            return writes.stream()
                    .flatMap(write -> write.tuples()
                            .flatMap(tuple -> Stream.of(
                                    write.leaf() + "@" + tuple.address(),
                                    write.leaf() + "=" + tuple.row().key())))
                    .toList();
        }
    }

    private final RandomGenerator random;
    private long numbers;

    ModelWork(RandomGenerator random) {
        this.random = random;
    }

    Map<String, ModelTable> firstTables() {
        Map<String, ModelTable> tables = new TreeMap<>();
        for (String name : Stream.concat(Stream.of(STEADY), CHANGING.stream()).toList()) {
            ModelTable table = attach(new ModelTable(
                    name,
                    !name.equals("bag") && !name.equals("logs"),
                    name.endsWith("s"),
                    0,
                    0,
                    false,
                    new TreeMap<>()));
            tables.put(name, table.partitioned() ? attach(table) : table);
        }
        return tables;
    }

    Transaction write(Map<String, ModelTable> tables, List<String> names, int count) {
        List<ModelTable.Write> writes = new ArrayList<>();
        Map<String, ModelTable> now = new TreeMap<>(tables);
        while (writes.size() < count) {
            ModelTable table = now.get(any(names));
            writes.add(write(table, any(table.leaves().keySet())));
            now.put(table.name(), table.after(writes.getLast()));
        }
        return new Transaction(null, false, writes);
    }

    Transaction alter(ModelTable table) {
        long leaf = any(table.leaves().keySet());
        return switch (random.nextInt(table.partitioned() ? 9 : 5)) {
            case 0 -> ddl(rewrite(table, table.leaves().keySet(), 1).altered(1, false));
            case 1 -> ddl(rewrite(table, Set.of(leaf), 0));
            case 2, 3 -> ddl(table.altered(0, true));
            case 4 -> {
                ModelTable emptied = table.with(leaf, new ModelTable.Leaf(++numbers, new TreeMap<>()))
                        .altered(0, false);
                yield new Transaction(
                        emptied,
                        !table.partitioned(),
                        write(Map.of(table.name(), emptied), List.of(table.name()), random.nextInt(20))
                                .writes());
            }
            case 5, 6 -> ddl(table.leaves().size() > 1 ? table.with(leaf, null) : table);
            default -> ddl(attach(table));
        };
    }

    static Transaction ddl(ModelTable table) {
        return new Transaction(table.altered(0, false), false, List.of());
    }

    /** With one more leaf, which has rows. */
    ModelTable attach(ModelTable table) {
        long leaf = ++numbers;
        ModelTable filled = table.with(leaf, new ModelTable.Leaf(leaf, new TreeMap<>()));
        for (int i = 0; i < 2 * KEYS_IN_A_LEAF; i++) {
            filled = filled.after(write(filled, leaf));
        }
        return filled;
    }

    <T> T any(Collection<T> all) {
        return List.copyOf(all).get(random.nextInt(all.size()));
    }

    private ModelTable rewrite(ModelTable table, Set<Long> leaves, long added) {
        ModelTable rewritten = table;
        for (long leaf : leaves) {
            SortedMap<Long, ModelTable.Row> moved = new TreeMap<>();
            table.leaves()
                    .get(leaf)
                    .rows()
                    .values()
                    .forEach(row -> moved.put(
                            freeAddress(moved), new ModelTable.Row(row.key(), row.value() + added, row.doc())));
            rewritten = rewritten.with(leaf, new ModelTable.Leaf(++numbers, moved));
        }
        return rewritten;
    }

    /** A table with no key gets few values, so that it has duplicates. */
    private ModelTable.Write write(ModelTable table, long leaf) {
        SortedMap<Long, ModelTable.Row> rows = table.leaves().get(leaf).rows();
        int values = table.keyed() ? 1000 : 2;
        LongSupplier keys = () -> leaf * KEYS_IN_A_LEAF + random.nextInt(table.keyed() ? KEYS_IN_A_LEAF : 3);
        long key = keys.getAsLong();
        List<ModelTable.Tuple> found = rows.entrySet().stream()
                .filter(each -> each.getValue().key() == key)
                .map(each -> new ModelTable.Tuple(each.getKey(), each.getValue()))
                .toList();
        ModelTable.Tuple old =
                found.isEmpty() || (!table.keyed() && random.nextInt(8) > found.size()) ? null : any(found);
        long otherKey = keys.getAsLong();
        boolean isFree = rows.values().stream().noneMatch(row -> row.key() == otherKey);
        ModelTable.Row row = switch (old == null ? 0 : random.nextInt(6)) {
            case 0 -> new ModelTable.Row(key, random.nextInt(values), random.nextInt(values));
            case 1 -> null;
            case 2, 3 ->
                new ModelTable.Row(
                        isFree ? otherKey : key, old.row().value(), old.row().doc());
            default -> new ModelTable.Row(key, random.nextInt(values), old.row().doc());
        };
        return new ModelTable.Write(
                table.name(), leaf, old, row == null ? null : new ModelTable.Tuple(freeAddress(rows), row));
    }

    private long freeAddress(Map<Long, ModelTable.Row> rows) {
        long address = random.nextLong(ModelTable.ADDRESSES);
        return rows.containsKey(address) ? freeAddress(rows) : address;
    }
}
