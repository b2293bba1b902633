package io.freshet.checker.model;

import io.freshet.checker.model.Books.Account;
import io.freshet.checker.model.Books.Receipt;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One statement of a transaction, and what it means. Most are not idempotent, so a repeat would show. */
public sealed interface Step {
    /** The statement, with a {@code ?} for each of {@link #parameters}. */
    String sql(String source);

    List<Long> parameters();

    /** Does to the books what the statement does, and says whether it could have succeeded on them. */
    boolean replay(Books books);

    /** Marks the transaction with its ticket. */
    record Stamp(long writer, long ticket) implements Step {
        @Override
        public String sql(String source) {
            return "UPDATE " + Table.WRITERS.in(source) + " SET ticket = ?, commits = commits + 1 WHERE id = ?";
        }

        @Override
        public List<Long> parameters() {
            return List.of(ticket, writer);
        }

        @Override
        public boolean replay(Books books) {
            books.writers().computeIfPresent(writer, (_, old) -> new Receipt(ticket, old.commits() + 1));
            return true;
        }
    }

    /** Inserts some rows that will expire, and are in no books. */
    record Ping(long ticket) implements Step {
        public static final String SOURCE = "shipments";
        public static final int ROWS = 5;

        @Override
        public String sql(String source) {
            return IntStream.range(0, ROWS)
                    .mapToObj(row -> "(?, " + row + ", now())")
                    .collect(Collectors.joining(", ", "INSERT INTO " + source + ".audit_pings VALUES ", ""));
        }

        @Override
        public List<Long> parameters() {
            return Collections.nCopies(ROWS, ticket);
        }

        @Override
        public boolean replay(Books books) {
            return true;
        }
    }

    /** Changes one balance by an amount. */
    record Add(long id, long amount) implements Step {
        @Override
        public String sql(String source) {
            return "UPDATE " + Table.ACCOUNTS.in(source) + " SET balance = balance + ? WHERE id = ?";
        }

        @Override
        public List<Long> parameters() {
            return List.of(amount, id);
        }

        @Override
        public boolean replay(Books books) {
            books.accounts().computeIfPresent(id, (_, old) -> new Account(old.branch(), old.balance() + amount));
            return true;
        }
    }

    /** Changes every balance of a branch. */
    record Levy(long branch, long amount) implements Step {
        @Override
        public String sql(String source) {
            return "UPDATE " + Table.ACCOUNTS.in(source) + " SET balance = balance + ? WHERE branch = ?";
        }

        @Override
        public List<Long> parameters() {
            return List.of(amount, branch);
        }

        @Override
        public boolean replay(Books books) {
            books.accounts()
                    .replaceAll((_, old) -> old.branch() == branch ? new Account(branch, old.balance() + amount) : old);
            return true;
        }
    }

    /** Copies a balance that the same transaction has read. If that has changed by the commit, it must conflict. */
    record CopyBalance(long from, long seen, long to) implements Step {
        @Override
        public String sql(String source) {
            return "UPDATE " + Table.ACCOUNTS.in(source) + " SET balance = ? WHERE id = ?";
        }

        @Override
        public List<Long> parameters() {
            return List.of(seen, to);
        }

        @Override
        public boolean replay(Books books) {
            Account read = books.accounts().get(from);
            books.accounts().computeIfPresent(to, (_, old) -> new Account(old.branch(), seen));
            return read != null && read.balance() == seen;
        }
    }

    /** Inserts an account, and fails if its number is taken. */
    record Open(long id, long branch, long balance) implements Step {
        @Override
        public String sql(String source) {
            return "INSERT INTO " + Table.ACCOUNTS.in(source) + " VALUES (?, ?, ?)";
        }

        @Override
        public List<Long> parameters() {
            return List.of(id, branch, balance);
        }

        @Override
        public boolean replay(Books books) {
            return books.accounts().putIfAbsent(id, new Account(branch, balance)) == null;
        }
    }

    /** Deletes an account. */
    record Close(long id) implements Step {
        @Override
        public String sql(String source) {
            return "DELETE FROM " + Table.ACCOUNTS.in(source) + " WHERE id = ?";
        }

        @Override
        public List<Long> parameters() {
            return List.of(id);
        }

        @Override
        public boolean replay(Books books) {
            books.accounts().remove(id);
            return true;
        }
    }

    /** Changes an account's key, and fails if the new one is taken. */
    record Renumber(long id, long newId) implements Step {
        @Override
        public String sql(String source) {
            return "UPDATE " + Table.ACCOUNTS.in(source) + " SET id = ? WHERE id = ?";
        }

        @Override
        public List<Long> parameters() {
            return List.of(newId, id);
        }

        @Override
        public boolean replay(Books books) {
            Account moved = books.accounts().remove(id);
            return moved == null || books.accounts().putIfAbsent(newId, moved) == null;
        }
    }
}
