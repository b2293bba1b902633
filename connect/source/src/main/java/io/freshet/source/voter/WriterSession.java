package io.freshet.source.voter;

import io.freshet.consensus.client.WriterLink;
import io.freshet.core.Check;
import io.freshet.runtime.net.Link;
import io.freshet.source.TransactionResult;
import io.freshet.source.execute.Job;
import io.freshet.source.execute.ReturnedRows;
import io.freshet.source.execute.Statement;
import io.freshet.source.wire.WriterProtocol;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** The primary's end of one writer's session. */
final class WriterSession implements Link.Listener<WriterProtocol.Request> {
    private static final long MAX_REPLY_BYTES = 256 << 10;

    /** The most that is added to a link which is full already. */
    private static final long MAX_OVERTAKING_BYTES = 8 << 10;

    private final WriterLink<WriterProtocol.Reply> link;
    private final Scheduler scheduler;
    private final Continuity continuity;
    private final TimeSlice slice;
    private final ReturnedRows returned;

    private final Int2ObjectMap<Statement> slots = new Int2ObjectOpenHashMap<>();
    /** Big results go out as the link has room, and small replies overtake them. */
    private final Deque<WriterProtocol.Reply> bulk = new ArrayDeque<>();

    private long heardNanos;
    private boolean closed;
    private int pauses;

    WriterSession(WriterLink<WriterProtocol.Reply> link, Scheduler scheduler, Continuity continuity, TimeSlice slice) {
        this.continuity = continuity;
        this.returned = scheduler.returnedRows();
        this.link = link;
        this.scheduler = scheduler;
        this.slice = slice;
    }

    long writer() {
        return link.writer();
    }

    WriterLink<?> link() {
        return link;
    }

    long heardNanos() {
        return heardNanos;
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void onMessage(WriterProtocol.Request request) {
        heardNanos = scheduler.nanoTime();
        switch (request) {
            case WriterProtocol.Locking(long transaction, boolean still) -> {
                if (!still) {
                    scheduler.giveWay(new Submission.Owner(this, transaction));
                }
            }
            case WriterProtocol.Decide decide ->
                scheduler.decide(decide, fate -> send(new WriterProtocol.Decided(decide.id(), fate)));
            case WriterProtocol.Tied tied -> scheduler.noteTied(tied);
            case WriterProtocol.Run run ->
                submit(new Submission(
                        this,
                        run,
                        resolve(run.steps()),
                        resolveFollowers(run),
                        scheduler.nextArrival(),
                        new ArrayList<>()));
            case WriterProtocol.Answered answered -> scheduler.dropReceipts(writer(), answered);
            case WriterProtocol.Forget forget ->
                scheduler.forget(new Submission.Owner(this, forget.transaction())::equals);
        }
        if (slice.isSpent()) {
            pauseUntil(slice::postpone);
        }
    }

    private void submit(Submission submission) {
        scheduler.submit(submission);
        if (submission.isBig() || scheduler.awaitsFiles()) {
            pauseUntil(scheduler::whenRoom);
        }
    }

    /** Reads no more requests until the event has called back. */
    private void pauseUntil(Consumer<Runnable> event) {
        pauses++;
        link.setReading(false);
        event.accept(() -> link.setReading(--pauses == 0));
    }

    @Override
    public void onWritable() {
        while (!bulk.isEmpty() && link.isWritable()) {
            link.send(takeBulk());
        }
    }

    @Override
    public void onClosed() {
        closed = true;
        slots.clear();
        while (!bulk.isEmpty()) {
            takeBulk();
        }
        scheduler.forget(transaction -> transaction.session().equals(this));
    }

    void send(WriterProtocol.Reply reply) {
        if (closed) {
            return;
        }
        continuity.tellReached(link);
        long maxBytes = link.isWritable() ? MAX_REPLY_BYTES : MAX_OVERTAKING_BYTES;
        switch (reply) {
            case WriterProtocol.Done done
            when TransactionResult.rowBytes(done.effects()) > maxBytes ->
                bulk.add(new WriterProtocol.Done(
                        done.id(),
                        queueRows(done.id(), done.effects()),
                        done.position(),
                        done.kept(),
                        done.validAt(),
                        done.positions()));
            case WriterProtocol.Failed failed
            when TransactionResult.rowBytes(failed.effects()) > maxBytes ->
                bulk.add(new WriterProtocol.Failed(
                        failed.id(), queueRows(failed.id(), failed.effects()), failed.error()));
            default -> link.send(reply);
        }
        onWritable();
    }

    /** Queues the effects' rows, and returns the effects without them. */
    private List<TransactionResult.Effect> queueRows(long id, List<TransactionResult.Effect> effects) {
        returned.hold(TransactionResult.rowBytes(effects));
        List<TransactionResult.Effect> counts = new ArrayList<>();
        for (TransactionResult.Effect effect : effects) {
            effect.rows().forEach(rows -> bulk.add(new WriterProtocol.Rows(id, counts.size(), rows)));
            counts.add(new TransactionResult.Effect(effect.count(), List.of()));
        }
        return counts;
    }

    private WriterProtocol.Reply takeBulk() {
        if (bulk.getFirst() instanceof WriterProtocol.Rows part) {
            returned.release(part.rows().byteSize());
        }
        return bulk.removeFirst();
    }

    /** All are looked up, even if they never run, since they may fill slots. */
    private List<List<Job.Call>> resolveFollowers(WriterProtocol.Run run) {
        if (run.followers() == null) {
            return List.of();
        }
        List<List<Job.Call>> followers = new ArrayList<>(run.followers().size());
        for (WriterProtocol.Follower follower : run.followers()) {
            followers.add(resolve(follower.steps()));
        }
        return followers;
    }

    private List<Job.Call> resolve(List<WriterProtocol.Step> steps) {
        List<Job.Call> calls = new ArrayList<>(steps.size());
        for (WriterProtocol.Step step : steps) {
            Statement statement;
            if (step.template() == null) {
                statement =
                        step.slot() == WriterProtocol.NO_SLOT ? calls.getLast().statement() : slots.get(step.slot());
            } else {
                statement = new Statement(step.template());
                if (step.slot() == 0) {
                    slots.clear();
                }
                if (step.slot() != WriterProtocol.NO_SLOT) {
                    slots.put(step.slot(), statement);
                }
            }
            calls.add(new Job.Call(Check.notNull(statement, "a writer's statement"), step));
        }
        return calls;
    }
}
