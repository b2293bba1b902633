package io.freshet.source;

import io.freshet.core.row.RowBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** A model of the table {@code accounts (id, owner, balance)}, and random statements that it can run too. */
final class Ledger {
    static final String SCHEMA = "CREATE TABLE s.accounts (id bigint PRIMARY KEY, owner bigint, balance bigint)";
    static final long DUPLICATE_KEY = -1;

    private static final int OWNERS = 400;

    record Account(long owner, long balance) {}

    /** An operation, and the same on the model. That gives its digest, or {@link #DUPLICATE_KEY}. */
    record Step(String text, Operation operation, Function<Ledger, Long> model) {}

    private final TreeMap<Long, Account> accounts = new TreeMap<>();

    Ledger copy() {
        Ledger copy = new Ledger();
        copy.accounts.putAll(accounts);
        return copy;
    }

    /** The rows as a reader should have them. */
    Map<List<Long>, Long> rows() {
        Map<List<Long>, Long> rows = new HashMap<>();
        accounts.forEach((id, account) -> rows.put(List.of(id, account.owner(), account.balance()), 1L));
        return rows;
    }

    /** A summary of an effect, which a step's model must match. */
    static long digest(TransactionResult.Effect effect) {
        long digest = effect.count();
        for (RowBatch batch : effect.rows()) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                digest +=
                        Integer.toUnsignedLong(Statements.wordsOf(row.copyRow()).hashCode());
            }
        }
        return digest;
    }

    /** A statement on a few rows of about {@code size}, or now and then on very many. */
    static Step randomStep(Statements sql, RandomGenerator random, int size) {
        long id = random.nextInt(random.nextBoolean() ? 8 : size);
        long other = random.nextInt(2 * size);
        long owner = random.nextInt(OWNERS);
        long amount = random.nextInt(1, 100);
        int kind = random.nextInt(200);
        if (kind < 70) {
            return add(sql, amount, "id = " + id, (key, _) -> key == id);
        } else if (kind < 90) {
            return add(sql, amount, "owner = " + owner, (_, account) -> account.owner() == owner);
        } else if (kind < 110) {
            return select(sql, "id IN (" + id + ", " + other + ")", (key, _) -> key == id || key == other);
        } else if (kind < 120) {
            return select(sql, "owner = " + owner, (_, account) -> account.owner() == owner);
        } else if (kind < 145) {
            String text = "INSERT INTO s.accounts VALUES (%d, %d, 0)".formatted(other, owner);
            return step(sql, text, ledger -> ledger.insert(other, new Account(owner, 0)));
        } else if (kind < 160) {
            String text = "UPDATE s.accounts SET owner = %d WHERE id = %d".formatted(owner, id);
            return step(
                    sql,
                    text,
                    ledger -> ledger.update((key, _) -> key == id, account -> new Account(owner, account.balance())));
        } else if (kind < 170) {
            String text = "UPDATE s.accounts SET id = %d WHERE id = %d".formatted(other, id);
            return step(sql, text, ledger -> {
                Account moved = ledger.accounts.remove(id);
                return moved == null ? 0 : ledger.insert(other, moved);
            });
        } else if (kind < 180) {
            return delete(sql, "id = " + other, (key, _) -> key == other);
        } else if (kind < 186) {
            return delete(sql, "owner = " + owner, (_, account) -> account.owner() == owner);
        } else if (kind < 190) {
            return select(sql, "balance > " + (amount + 100), (_, account) -> account.balance() > amount + 100);
        } else if (kind < 194) {
            return add(sql, amount, "id % 8 <> " + id % 8, (key, _) -> key % 8 != id % 8);
        } else if (kind < 199) {
            return load(sql, random.nextInt(3) * (long) size, size);
        }
        return step(sql, "TRUNCATE s.accounts", ledger -> {
            ledger.accounts.clear();
            return 0L;
        });
    }

    /** A statement on one of a few stretches of keys, so that long transactions often run side by side, and sometimes overlap. */
    static Step randomStepOnAStretch(Statements sql, RandomGenerator random, int size) {
        int length = size / 6;
        long first = (long) random.nextInt(12) * length + (random.nextInt(4) == 0 ? 5 : 0);
        String condition = "id BETWEEN %d AND %d".formatted(first, first + length - 1);
        Where where = (key, _) -> key >= first && key < first + length;
        return switch (random.nextInt(8)) {
            case 0 -> delete(sql, condition, where);
            case 1, 2 -> load(sql, first, length);
            case 3 -> select(sql, condition, where);
            default -> add(sql, random.nextInt(1, 100), condition, where);
        };
    }

    static Step load(Statements sql, long first, int count) {
        Operation load = sql.load("accounts", first, first + count - 1, id -> new long[] {id, id % OWNERS, 0});
        return new Step("COPY from " + first, load, ledger -> {
            boolean allNew = LongStream.range(first, first + count)
                    .allMatch(id -> ledger.insert(id, new Account(id % OWNERS, 0)) == 1);
            return allNew ? count : DUPLICATE_KEY;
        });
    }

    private interface Where {
        boolean test(long id, Account account);
    }

    private static Step step(Statements sql, String text, Function<Ledger, Long> model) {
        return new Step(text, sql.operation(text), model);
    }

    private static Step add(Statements sql, long amount, String condition, Where where) {
        return step(
                sql,
                "UPDATE s.accounts SET balance = balance + " + amount + " WHERE " + condition,
                ledger -> ledger.update(where, account -> new Account(account.owner(), account.balance() + amount)));
    }

    private static Step delete(Statements sql, String condition, Where where) {
        return step(sql, "DELETE FROM s.accounts WHERE " + condition, ledger -> {
            int before = ledger.accounts.size();
            ledger.accounts.entrySet().removeIf(row -> where.test(row.getKey(), row.getValue()));
            return (long) before - ledger.accounts.size();
        });
    }

    private static Step select(Statements sql, String condition, Where where) {
        return step(
                sql,
                "SELECT * FROM s.accounts WHERE " + condition,
                ledger -> ledger.accounts.entrySet().stream()
                        .filter(row -> where.test(row.getKey(), row.getValue()))
                        .map(row -> List.of(
                                row.getKey(),
                                row.getValue().owner(),
                                row.getValue().balance()))
                        .mapToLong(row -> 1 + Integer.toUnsignedLong(row.hashCode()))
                        .sum());
    }

    private long insert(long id, Account account) {
        return accounts.putIfAbsent(id, account) == null ? 1 : DUPLICATE_KEY;
    }

    private long update(Where where, Function<Account, Account> change) {
        long count = 0;
        for (Map.Entry<Long, Account> row : accounts.entrySet()) {
            if (where.test(row.getKey(), row.getValue())) {
                row.setValue(change.apply(row.getValue()));
                count++;
            }
        }
        return count;
    }
}
