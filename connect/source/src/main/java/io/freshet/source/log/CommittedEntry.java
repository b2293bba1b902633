package io.freshet.source.log;

/**
 * An entry, and the point that the log reaches with it.
 *
 * @param parentLineage the lineage of the point before it
 */
public record CommittedEntry(long parentLineage, LogPoint point, LogEntry entry) {
    private static final int OVERHEAD_BYTES = 200;

    /** Whether this is the very next entry of a log that stands at {@code before}. */
    public boolean follows(LogPoint before) {
        return point.sequence() == before.sequence() + 1 && parentLineage == before.lineage();
    }

    /** The entry as replicas need it. */
    public CommittedEntry withoutReceipts() {
        return new CommittedEntry(parentLineage, point, entry.withoutReceipts());
    }

    /** About how much memory it takes. */
    public int byteSize() {
        return OVERHEAD_BYTES
                + switch (entry) {
                    case LogEntry.Commits commits -> commits.changes().length;
                    case LogEntry.SparseCommits commits -> commits.changes().length;
                    case LogEntry.Piece piece -> piece.changes().length;
                    case LogEntry.Fill fill -> fill.changes().length;
                    case LogEntry.Load load ->
                        load.blocks().stream()
                                        .mapToInt(block -> block.compressed().length)
                                        .sum()
                                + load.changes().length;
                    default -> 0;
                };
    }
}
