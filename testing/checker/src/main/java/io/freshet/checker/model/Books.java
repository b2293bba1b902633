package io.freshet.checker.model;

import java.util.HashMap;
import java.util.Map;

/** The rows of the checker's tables in one source, by key. Unlike the rest of this package, the maps are mutable. */
public record Books(Map<Long, Account> accounts, Map<Long, Receipt> writers) {
    public static final int BRANCHES = 8;
    /** Accounts are opened and closed among this many numbers, so the tables stay small and writers collide. */
    public static final int ACCOUNT_NUMBERS = 80;

    public static final int WRITERS = 10;

    /** The ids of two further writers: one sends pipelines, and one also inserts rows that expire. */
    public static final int PIPELINER = WRITERS;

    public static final int PINGER = WRITERS + 1;
    public static final int LONGEST_PIPELINE = 20;

    /** A row of {@link Table#ACCOUNTS}, without its key. */
    public record Account(long branch, long balance) {}

    /** A row of {@link Table#WRITERS}, without its key. */
    public record Receipt(long ticket, long commits) {}

    /** What every source holds at the start. */
    public static Books opening() {
        Books books = new Books(new HashMap<>(), new HashMap<>());
        for (long id = 0; id < ACCOUNT_NUMBERS * 3 / 4; id++) {
            books.accounts.put(id, new Account(id % BRANCHES, 1000));
        }
        for (long id = 0; id <= PINGER; id++) {
            books.writers.put(id, new Receipt(0, 0));
        }
        return books;
    }

    public Books copy() {
        return new Books(new HashMap<>(accounts), new HashMap<>(writers));
    }
}
