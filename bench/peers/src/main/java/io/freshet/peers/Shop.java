package io.freshet.peers;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Three tables with uneven keys, and a repeatable stream of changes to them. A row's id is its place. */
final class Shop {
    static final String SCHEMA = """
            CREATE TABLE s.customers (id bigint PRIMARY KEY, region text NOT NULL);
            CREATE TABLE s.orders (id bigint PRIMARY KEY, customer bigint NOT NULL, status bigint NOT NULL);
            CREATE TABLE s.items (id bigint PRIMARY KEY, ord bigint NOT NULL, product bigint NOT NULL,
              quantity bigint NOT NULL, price bigint NOT NULL, seen bigint NOT NULL);
            """;
    static final String[] REGIONS =
            IntStream.range(0, 24).mapToObj(i -> "region " + i).toArray(String[]::new);
    static final int PRODUCTS = 10_000;

    /** An insert has no {@code before}, and a delete no {@code after}. */
    record Change(long[] before, long[] after) {
        long id() {
            return (after == null ? before : after)[0];
        }
    }

    static final class Table {
        final String name;
        final List<String> columns;
        final ArrayList<long[]> rows = new ArrayList<>();
        private final BitSet changedInStep = new BitSet();

        Table(String name, String... columns) {
            this.name = name;
            this.columns = List.of(columns);
        }

        /** The one column of text, whose values are places in {@link #REGIONS}. */
        boolean isText(int column) {
            return columns.get(column).equals("region");
        }
    }

    final Table customers = new Table("customers", "id", "region");
    final Table orders = new Table("orders", "id", "customer", "status");
    final Table items = new Table("items", "id", "ord", "product", "quantity", "price", "seen");
    final List<Table> tables = List.of(customers, orders, items);
    private final SplittableRandom random = new SplittableRandom(1);
    private long clock;

    Shop(int itemRows) {
        for (int id = 0; id < itemRows / 40; id++) {
            customers.rows.add(new long[] {id, random.nextInt(REGIONS.length)});
        }
        for (int id = 0; id < itemRows / 4; id++) {
            orders.rows.add(newOrder(id));
        }
        for (int id = 0; id < itemRows; id++) {
            items.rows.add(newItem(id));
        }
    }

    /** For each table, changes in the order of their ids. No row changes twice in a step. */
    List<List<Change>> step(int size) {
        List<List<Change>> step = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int i = 0; i < size; i++) {
            int kind = random.nextInt(1000);
            Table table = kind < 2 ? customers : kind < 200 ? orders : items;
            Change change = table == customers ? moveCustomer() : table == orders ? changeOrder() : changeItem();
            if (change.before() == null) {
                table.rows.add(change.after());
            } else {
                table.rows.set((int) change.id(), change.after());
            }
            table.changedInStep.set((int) change.id());
            step.get(tables.indexOf(table)).add(change);
        }
        tables.forEach(table -> table.changedInStep.clear());
        step.forEach(changes -> changes.sort((a, b) -> Long.compare(a.id(), b.id())));
        return step;
    }

    private Change moveCustomer() {
        return update(pick(customers), 1, random.nextInt(REGIONS.length));
    }

    /** No view reads the status. */
    private Change changeOrder() {
        return switch (random.nextInt(10)) {
            case 0 -> new Change(null, newOrder(orders.rows.size()));
            case 1 -> new Change(pick(orders), null);
            case 2, 3, 4, 5 -> update(pick(orders), 1, uneven(customers.rows.size(), 3));
            default -> update(pick(orders), 2, random.nextInt(5));
        };
    }

    private Change changeItem() {
        int kind = random.nextInt(4);
        if (kind == 0) {
            return new Change(null, newItem(items.rows.size()));
        }
        if (kind == 1) {
            return new Change(pick(items), null);
        }
        Change change = update(pick(items), 4, random.nextInt(1_000_000));
        change.after()[5] = ++clock;
        return change;
    }

    private long[] newOrder(int id) {
        return new long[] {id, uneven(customers.rows.size(), 3), random.nextInt(5)};
    }

    private long[] newItem(int id) {
        long order = uneven(orders.rows.size(), 2);
        return new long[] {id, order, uneven(PRODUCTS, 3), 1 + random.nextInt(50), random.nextInt(1_000_000), ++clock};
    }

    private static Change update(long[] row, int column, long value) {
        long[] after = Arrays.copyOf(row, row.length);
        after[column] = value;
        return new Change(row, after);
    }

    private long[] pick(Table table) {
        while (true) {
            int id = random.nextInt(table.rows.size());
            if (table.rows.get(id) != null && !table.changedInStep.get(id)) {
                return table.rows.get(id);
            }
        }
    }

    private long uneven(int count, int power) {
        return (long) (count * Math.pow(random.nextDouble(), power));
    }
}
