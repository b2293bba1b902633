package io.freshet.source.client;

import io.freshet.source.Operation;
import io.freshet.source.wire.WriterProtocol;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An operation of a transaction, as it is kept for sending again.
 *
 * @param statementBytes the weight of its statement, which it shares with the steps of the same one next to it
 * @param digest of the effect that the caller was given, or null if there has been none yet
 * @param undo null unless it fails, or starts or ends a stretch that was rolled back
 */
record Recorded(
        Operation operation, long statementBytes, @Nullable Long digest, WriterProtocol.@Nullable Undo undo) {
    /** A step that comes after {@code previous}, if anything. */
    static Recorded of(
            Operation operation,
            @Nullable Recorded previous,
            @Nullable Long digest,
            WriterProtocol.@Nullable Undo undo) {
        long bytes = previous != null && previous.hasStatementOf(operation)
                ? previous.statementBytes
                : operation.statementBytes();
        return new Recorded(operation, bytes, digest, undo);
    }

    /** Adds a step to a list, and returns the bytes that it adds. */
    static long append(List<Recorded> steps, Recorded step) {
        long bytes = step.bytesAfter(last(steps));
        steps.add(step);
        return bytes;
    }

    static @Nullable Recorded last(List<Recorded> steps) {
        return steps.isEmpty() ? null : steps.getLast();
    }

    /** This step, with more rolled-back stretches starting and ending at it. */
    Recorded within(int opens, int closes) {
        WriterProtocol.Undo old = Objects.requireNonNullElse(undo, WriterProtocol.Undo.NONE);
        return new Recorded(
                operation,
                statementBytes,
                digest,
                new WriterProtocol.Undo(old.opens() + opens, old.fails(), old.closes() + closes));
    }

    /** About how much it adds, in memory or in a message, when it comes after {@code previous}. */
    long bytesAfter(@Nullable Recorded previous) {
        return operation.argumentBytes() + (repeats(previous) ? 0 : statementBytes);
    }

    /** Whether it runs the very statement that the previous step does. */
    boolean repeats(@Nullable Recorded previous) {
        return previous != null && previous.hasStatementOf(operation);
    }

    /** What a session knows the statement by: the object itself, since hashing one costs about as much as running it. */
    Object statement() {
        return statementOf(operation);
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hasStatementOf(Operation other) {
        return (operation instanceof Operation.Read own && other instanceof Operation.Read read)
                ? own.scan() == read.scan() && own.digested() == read.digested()
                : statement() == statementOf(other);
    }

    static Object statementOf(Operation operation) {
        return switch (operation) {
            case Operation.Change change -> change.write();
            case Operation.Load load -> load.restored() ? load : load.table();
            case Operation.Read read -> read.digested() ? read : read.scan();
            case Operation.Unchanged _, Operation.Drop _, Operation.Alter _, Operation.Fence _ -> operation;
        };
    }
}
