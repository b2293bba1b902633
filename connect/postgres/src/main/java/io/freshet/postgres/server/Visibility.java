package io.freshet.postgres.server;

import java.util.List;
import java.util.stream.Stream;

/**
 * Which transactions had ended, by a snapshot of the primary. One is acknowledged only after it has.
 *
 * @param next no transaction from this id on had
 * @param running nor had these
 */
public record Visibility(int next, List<Integer> running) {
    /** Reads the text of a {@code pg_snapshot}. Decoding gives only the low 32 bits of an id, so only they are kept. */
    public static Visibility parse(String snapshot) {
        String[] parts = snapshot.split(":", -1);
        List<Integer> running = parts[2].isEmpty()
                ? List.of()
                : Stream.of(parts[2].split(",", -1)).map(Visibility::lowBits).toList();
        return new Visibility(lowBits(parts[1]), running);
    }

    public boolean hadEnded(int xid) {
        return xid - next < 0 && !running.contains(xid);
    }

    private static int lowBits(String xid) {
        return (int) Long.parseUnsignedLong(xid);
    }
}
