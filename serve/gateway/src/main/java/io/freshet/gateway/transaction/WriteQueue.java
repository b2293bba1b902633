package io.freshet.gateway.transaction;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.net.Output;
import io.freshet.source.Operation;
import io.freshet.source.TransactionResult;
import io.freshet.source.TransactionResult.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The writes that a transaction has yet to send, and the places in the session's output where their replies belong. */
public final class WriteQueue {
    private static final int MAX_QUEUED_OPERATIONS = 1024;
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    private final Output output;
    private List<Operation> queued = new ArrayList<>();
    private List<Reply> replies = new ArrayList<>();
    private long queuedBytes;
    private @Nullable SqlError statementFailure;

    /**
     * The answer to one statement's operations, which belongs at {@code offset} in the output.
     *
     * @param undoLater undoes what the session has done since, as far as the next statement
     */
    private record Reply(int offset, int operations, Consumer<List<Effect>> writer, List<Runnable> undoLater) {}

    WriteQueue(Output output) {
        this.output = output;
    }

    List<Operation> operations() {
        return queued;
    }

    /**
     * Queues one statement's operations.
     *
     * @param reply writes the statement's answer to the output, once its effects are known
     */
    public void add(List<Operation> operations, Consumer<List<Effect>> reply) {
        queued.addAll(operations);
        replies.add(new Reply(output.size(), operations.size(), reply, new ArrayList<>(0)));
        for (Operation operation : operations) {
            queuedBytes += operation.byteSize();
        }
    }

    /** Keeps what to run if a statement that is queued now fails, so that what follows it should have been skipped. */
    void ifSkipped(Runnable undo) {
        if (hasQueued()) {
            replies.getLast().undoLater.add(undo);
        }
    }

    boolean hasQueued() {
        return !replies.isEmpty();
    }

    /** Whether the queue should be sent before it grows any more. */
    boolean isFull() {
        return hasQueued()
                && (queued.size() >= MAX_QUEUED_OPERATIONS
                        || queuedBytes + output.size() - replies.getFirst().offset > MAX_QUEUED_BYTES);
    }

    /** Whether the last failure was a queued statement's, so that a COMMIT behind it counts as never run. */
    boolean statementFailed() {
        return statementFailure != null;
    }

    /** Throws a queued statement's error again, if there has been one. */
    void checkStatements() {
        if (statementFailure != null) {
            throw statementFailure.toException();
        }
    }

    void forgetFailure() {
        statementFailure = null;
    }

    /** Empties the queue, and writes the replies. If a statement has failed, it drops the output after that and throws. */
    void deliver(TransactionResult result, boolean lastReplyMeansCommitted) {
        int operations = queued.size();
        List<Reply> due = replies;
        queued = new ArrayList<>(0);
        replies = new ArrayList<>(0);
        queuedBytes = 0;
        switch (result) {
            case TransactionResult.Done done -> splice(due, done.effects());
            case TransactionResult.Failed(List<Effect> effects, SqlError error) -> {
                statementFailure = effects.size() < operations && error.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN
                        ? error
                        : null;
                int shown = Math.min(effects.size(), Math.max(0, operations - (lastReplyMeansCommitted ? 1 : 0)));
                int answered = splice(due, effects.subList(0, shown));
                due.subList(answered, due.size())
                        .reversed()
                        .forEach(reply -> reply.undoLater.reversed().forEach(Runnable::run));
                throw error.toException();
            }
        }
    }

    /** Puts each reply before the output that followed its statement, as far as there are effects for them, and says how far that was. */
    private int splice(List<Reply> due, List<Effect> effects) {
        byte[][] following = new byte[due.size()][];
        for (int i = due.size() - 1; i >= 0; i--) {
            following[i] = output.cut(due.get(i).offset);
        }
        int i = 0;
        for (int from = 0; i < due.size() && from + due.get(i).operations <= effects.size(); i++) {
            int to = from + due.get(i).operations;
            due.get(i).writer.accept(effects.subList(from, to));
            output.write(following[i]);
            from = to;
        }
        return i;
    }
}
