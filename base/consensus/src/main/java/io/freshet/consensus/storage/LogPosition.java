package io.freshet.consensus.storage;

/** Names a log entry. The order is Raft's: the log that ends in the greater position is the more up to date. */
public record LogPosition(int term, long index) implements Comparable<LogPosition> {
    /** Where an empty log ends. */
    public static final LogPosition START = new LogPosition(0, 0);

    /** Whether a log that ends here is less up to date than one that ends there. */
    public boolean isBehind(LogPosition other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }
}
