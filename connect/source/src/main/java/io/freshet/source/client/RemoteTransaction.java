package io.freshet.source.client;

import io.freshet.consensus.client.Requester;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.source.Operation;
import io.freshet.source.Prepare;
import io.freshet.source.Transaction;
import io.freshet.source.TransactionResult;
import io.freshet.source.wire.WriterProtocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that remembers its operations and their answers. A short one is sent whole with every request, so the
 * primary keeps nothing for it. A long one has a workspace there, and is sent whole only if a conflicting commit or a
 * failover has taken that away. Either way it fails with 40001 only if an answer would now be different.
 */
final class RemoteTransaction implements Transaction {
    private static final int MAX_SHORT_STEPS = 8;
    private static final long MAX_SHORT_BYTES = History.LEAST_BYTES;
    private static final long REQUEST_BYTES = 4 << 20;
    private static final long MAX_CALL_BYTES = 128 << 20;
    /** A history that takes several requests can be spoiled between them, every time. */
    private static final int MAX_RERUNS = 5;

    /** So its transaction locks once it has had to send it twice. */
    private static final long STRUGGLING_PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final Duration SIGNAL_PERIOD = WriterProtocol.LONGEST_SILENCE.dividedBy(5);

    private record Call(List<Operation> operations, boolean commits, Consumer<TransactionResult> callback) {}

    private final PrimaryWriter writer;

    private final Deque<Call> calls = new ArrayDeque<>(2);
    private final History history;

    /** What the primary knows it by. That changes with a rollback, so that no request from before can touch the new workspace. */
    private long number;

    /** How many operations the primary's workspace holds. */
    private long keptSteps;

    /** A position at which the answers of the first {@link #validSteps} operations held. */
    private @Nullable Long validAt;

    private long validSteps;
    private @Nullable TransactionId id;
    private @Nullable Requester requester;
    private @Nullable Prepare prepare;
    private @Nullable Exchange inFlight;
    private int callsInFlight;
    private int reruns;
    private int longReruns;
    private long patienceNanos;
    private boolean isSignalling;
    private boolean takesTurns;
    private boolean hasWrites;
    private boolean committed;
    private boolean abandoned;
    private @Nullable SqlError failure;

    RemoteTransaction(PrimaryWriter writer, History history) {
        this.history = history;
        this.writer = writer;
        this.number = writer.newNumber();
    }

    long number() {
        return number;
    }

    boolean hasWrites() {
        return hasWrites;
    }

    @Nullable
    TransactionId id() {
        return id;
    }

    @Override
    public void identify(TransactionId known) {
        id = known;
        hasWrites = true;
    }

    @Nullable
    Prepare prepare() {
        return prepare;
    }

    @Override
    public void prepare(Prepare wish) {
        prepare = PrimaryWriter.toSend(wish);
    }

    @Override
    public void countAsWrite() {
        hasWrites = true;
    }

    @Override
    public void askedBy(@Nullable Requester client) {
        requester = client;
    }

    long patienceNanos() {
        return longReruns < 2 ? patienceNanos : Math.max(patienceNanos, STRUGGLING_PATIENCE_NANOS);
    }

    @Override
    public void lockFor(Duration patience) {
        if (patience.isZero() && patienceNanos > 0 && keptSteps > 0) {
            writer.tellLocking(number, false);
        }
        patienceNanos = patience.toNanos();
    }

    private void keepLocking() {
        if (isSignalling || abandoned || patienceNanos() == 0 || (inFlight == null && keptSteps == 0)) {
            return;
        }
        isSignalling = true;
        writer.tellLocking(number, true);
        writer.schedule(SIGNAL_PERIOD, () -> {
            isSignalling = false;
            keepLocking();
        });
    }

    boolean takesTurns() {
        return takesTurns;
    }

    @Override
    public void takeTurns(boolean takes) {
        takesTurns = takes;
    }

    @Override
    public void cancel(SqlError reason) {
        if (inFlight != null) {
            writer.cancel(inFlight, reason);
        } else if (!calls.isEmpty()) {
            dropWorkspace();
            failLater(reason);
        }
    }

    @Override
    public void execute(List<Operation> operations, Consumer<TransactionResult> callback) {
        add(new Call(operations, false, callback));
        // Later, so that calls which are made together travel together.
        writer.later(this::sendNext);
    }

    @Override
    public void commit(List<Operation> operations, Consumer<TransactionResult> callback) {
        add(new Call(operations, true, callback));
        sendNext();
    }

    @Override
    public boolean abandon() {
        if (!abandoned) {
            abandoned = true;
            history.close();
            dropWork();
        }
        return !committed;
    }

    @Override
    public long historyBytes() {
        return history.heapBytes();
    }

    @Override
    public void forgetHistory() {
        history.keepLittle();
        if (keptSteps == mark()) {
            history.spillIfTooLong();
        }
    }

    @Override
    public boolean canForgetNow() {
        return keptSteps == mark() || historyBytes() <= MAX_SHORT_BYTES;
    }

    @Override
    public OptionalLong validAt() {
        return validAt != null && validSteps == history.size() ? OptionalLong.of(validAt) : OptionalLong.empty();
    }

    @Override
    public long mark() {
        return history.size();
    }

    @Override
    public boolean canRollBack() {
        return history.spilledSteps() == 0;
    }

    @Override
    public boolean rollBackTo(long mark) {
        if (abandoned || committed) {
            return false;
        }
        if (mark == mark() && failure == null && calls.isEmpty()) {
            return true;
        }
        if (!canRollBack()) {
            return false;
        }
        dropWork();
        number = writer.newNumber();
        failure = null;
        reruns = 0;
        history.undoFrom(mark);
        return !committed;
    }

    /** Drops the unanswered calls, and whatever the primary holds. */
    private void dropWork() {
        calls.clear();
        if (inFlight != null) {
            committed = inFlight.mayHaveCommitted();
            writer.withdraw(inFlight);
        }
        if (inFlight != null || keptSteps > 0) {
            writer.forget(number);
        }
        inFlight = null;
        keptSteps = 0;
    }

    /** The request ran. The effects are those of the calls that it carried. */
    void onDone(Exchange exchange, List<TransactionResult.Effect> effects, WriterProtocol.Done done) {
        long position = done.position();
        inFlight = null;
        keptSteps = done.kept() ? exchange.endStep : 0;
        committed = position != TransactionResult.NO_POSITION;
        if (exchange.then == WriterProtocol.Then.COMMIT) {
            history.closeSpool();
        }
        if (callsInFlight > 0) {
            reruns = 0;
        }
        List<Runnable> answers = new ArrayList<>(callsInFlight);
        for (int i = 0, used = 0; i < callsInFlight; i++) {
            Call call = calls.removeFirst();
            List<TransactionResult.Effect> own =
                    effects.subList(used, used + call.operations().size());
            used += own.size();
            if (exchange.then != WriterProtocol.Then.COMMIT) {
                remember(call.operations(), own);
            }
            TransactionResult result =
                    new TransactionResult.Done(own, call.commits() ? position : TransactionResult.NO_POSITION);
            answers.add(() -> answer(call, result));
        }
        if (callsInFlight > 0) {
            validAt = done.validAt();
            validSteps = history.size();
        }
        answers.forEach(Runnable::run);
        sendNext();
    }

    /** The request failed. The effects are those before the operation that failed. */
    void onFailed(List<TransactionResult.Effect> effects, SqlError error) {
        inFlight = null;
        keptSteps = 0;
        failure = error;
        committed = error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN;
        if (error.state() != SqlState.SERIALIZATION_FAILURE) {
            // It may come from a later row.
            validAt = null;
        }
        rememberFailure(effects, error);
        history.closeSpool();
        List<Call> failed = List.copyOf(calls);
        calls.clear();
        int used = 0;
        boolean passed = true;
        for (Call call : failed) {
            int end = Math.min(effects.size(), used + call.operations().size());
            List<TransactionResult.Effect> own = effects.subList(used, end);
            used = end;
            passed &= !call.commits() && own.size() == call.operations().size() && !effects.isEmpty();
            answer(
                    call,
                    passed
                            ? new TransactionResult.Done(own, TransactionResult.NO_POSITION)
                            : new TransactionResult.Failed(own, error));
        }
    }

    /** The request was given up on. */
    void onUnanswered(SqlError error) {
        dropWorkspace();
        onFailed(List.of(), error);
    }

    private void dropWorkspace() {
        writer.forget(number);
        keptSteps = 0;
    }

    /** Nothing ran, because the primary no longer has the workspace. */
    void onLost(SqlError reason) {
        if (!canRollBack() || history.heapBytes() >= REQUEST_BYTES) {
            longReruns++;
        }
        if (!history.isWhole()) {
            onFailed(List.of(), reason.state() == SqlState.SERIALIZATION_FAILURE ? NOT_KEPT : reason);
        } else if (++reruns > MAX_RERUNS) {
            onFailed(List.of(), reason);
        } else {
            inFlight = null;
            keptSteps = 0;
            sendNext();
        }
    }

    private void add(Call call) {
        if (!abandoned) {
            calls.add(call);
            for (Operation operation : call.operations()) {
                hasWrites |= operation.scanned() == null;
            }
        }
    }

    private void sendNext() {
        if (inFlight != null || calls.isEmpty()) {
            return;
        }
        if (failure != null) {
            failLater(failure);
        } else if (!hasWrites
                && calls.getFirst().commits()
                && calls.getFirst().operations().isEmpty()) {
            endReadOnly(calls.removeFirst());
        } else if (keptSteps < history.spilledSteps()) {
            sendSpilled();
        } else {
            sendSteps();
        }
        keepLocking();
    }

    private void sendSpilled() {
        List<WriterProtocol.Step> steps = history.readSpilled(keptSteps, REQUEST_BYTES);
        if (steps == null) {
            dropWorkspace();
            failLater(NOT_KEPT);
        } else {
            callsInFlight = 0;
            inFlight = writer.sendAgain(this, keptSteps, steps);
        }
    }

    /** Its last answer validated all the earlier ones, so there is nothing left to check. */
    private void endReadOnly(Call commit) {
        if (keptSteps > 0) {
            dropWorkspace();
        }
        writer.later(() -> answer(commit, new TransactionResult.Done(List.of(), TransactionResult.NO_POSITION)));
    }

    /** Sends the history that the primary lacks and, if there is room, the next calls. */
    private void sendSteps() {
        List<Recorded> steps = new ArrayList<>(2);
        long bytes = 0;
        for (long next = keptSteps; next < history.size() && bytes < REQUEST_BYTES; next++) {
            bytes += Recorded.append(steps, history.get(next));
        }
        callsInFlight = 0;
        boolean commits = false;
        for (Call call : calls) {
            if (bytes >= REQUEST_BYTES) {
                break;
            }
            for (Operation operation : call.operations()) {
                bytes += Recorded.append(steps, writer.slots.record(operation, Recorded.last(steps)));
            }
            callsInFlight++;
            commits = call.commits();
        }
        if (bytes > MAX_CALL_BYTES) {
            writer.forget(number);
            failLater(new SqlError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "statements that are sent together may take " + (MAX_CALL_BYTES >> 20) + " MB at most"));
            return;
        }
        boolean isShort =
                keptSteps == 0 && patienceNanos == 0 && steps.size() < MAX_SHORT_STEPS && bytes < MAX_SHORT_BYTES;
        WriterProtocol.Then unlessCommitted = isShort ? WriterProtocol.Then.DISCARD : WriterProtocol.Then.KEEP;
        inFlight = writer.send(this, keptSteps, steps, commits ? WriterProtocol.Then.COMMIT : unlessCommitted);
        inFlight.askedBy(requester);
    }

    /** The caller may yet roll back to a mark and go on, having learnt something of the data from this error. */
    private void rememberFailure(List<TransactionResult.Effect> effects, SqlError error) {
        List<Operation> sent = calls.stream()
                .limit(callsInFlight)
                .flatMap(call -> call.operations().stream())
                .toList();
        remember(sent, effects);
        if (effects.size() < sent.size() && canRollBack() && WriterProtocol.isAnAnswer(error)) {
            history.add(sent.get(effects.size()), WriterProtocol.digest(error), new WriterProtocol.Undo(0, true, 0));
        }
    }

    private void remember(List<Operation> operations, List<TransactionResult.Effect> effects) {
        for (int i = 0; i < effects.size(); i++) {
            history.add(operations.get(i), WriterProtocol.digest(effects.get(i)), null);
        }
        history.spillIfTooLong();
    }

    private void failLater(SqlError error) {
        failure = error;
        List<Call> failed = List.copyOf(calls);
        calls.clear();
        writer.later(() -> failed.forEach(call -> answer(call, new TransactionResult.Failed(List.of(), error))));
    }

    private void answer(Call call, TransactionResult result) {
        if (!abandoned) {
            call.callback().accept(result);
        }
    }
}
