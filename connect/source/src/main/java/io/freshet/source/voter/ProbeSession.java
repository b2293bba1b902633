package io.freshet.source.voter;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.runtime.net.Link;
import io.freshet.source.BigTransaction;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.SourceProbe;
import io.freshet.source.log.LogPoint;
import io.freshet.source.wire.ProbeProtocol;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The primary's part in finding moments. Safety rests on round two alone, so a hold may end at any time. */
final class ProbeSession implements Link.Listener<ProbeProtocol.Request> {
    private final Link<ProbeProtocol.Reply> link;
    private final ReplicatedGroup<LogPoint> group;
    private final Acknowledgements acknowledgements;
    private final Continuity continuity;
    private final Feeds feeds;
    private final Scheduler scheduler;
    private final Runnable unwatchFences;
    private final Consumer<Consumer<SourceProbe.Summary>> summaries;
    private final Map<Long, Acknowledgements.Hold> holds = new LinkedHashMap<>();
    private Runnable unwatchBig = () -> {};
    private Runnable unwatchHead = () -> {};

    ProbeSession(
            Link<ProbeProtocol.Reply> link,
            ReplicatedGroup<LogPoint> group,
            Acknowledgements acknowledgements,
            Continuity continuity,
            Feeds feeds,
            Scheduler scheduler,
            Consumer<Consumer<SourceProbe.Summary>> summaries) {
        this.link = link;
        this.group = group;
        this.continuity = continuity;
        this.feeds = feeds;
        this.scheduler = scheduler;
        this.summaries = summaries;
        this.acknowledgements = acknowledgements;
        this.unwatchFences = scheduler.watchFences(table -> link.send(new ProbeProtocol.FenceOverdue(table)));
    }

    @Override
    public void onMessage(ProbeProtocol.Request request) {
        switch (request) {
            case ProbeProtocol.Recall recall -> recall(recall.bookmark());
            case ProbeProtocol.AcceptLoss _ -> continuity.acceptLoss(link::send);
            case ProbeProtocol.Hold _ when !continuity.isSure() -> {}
            case ProbeProtocol.Hold hold -> {
                holds.put(hold.id(), acknowledgements.hold(hold.nanos()));
                link.send(new ProbeProtocol.Held(hold.id(), acknowledgements.acknowledged(), group.bookmark()));
                feeds.sendNow();
            }
            case ProbeProtocol.WatchHead _ -> {
                unwatchHead.run();
                unwatchHead = acknowledgements.watch(this::tellHead);
                tellHead();
            }
            case ProbeProtocol.Confirm confirm -> confirm(confirm);
            case ProbeProtocol.Release release -> release(release.id());
            case ProbeProtocol.Summarize summarize -> summarize(summarize.id());
            case ProbeProtocol.WatchBigTransactions _ -> {
                unwatchBig.run();
                unwatchBig = scheduler.preparations().watch(open -> link.send(new ProbeProtocol.BigTransactions(open)));
            }
            case ProbeProtocol.DeferSeal(BigTransaction.Id id) ->
                scheduler.preparations().deferSeal(id);
            case ProbeProtocol.ReleaseSeal(BigTransaction.Id id) ->
                scheduler.preparations().release(id);
            case ProbeProtocol.Expire(ExpiryOrder order) -> scheduler.expire(order);
            case ProbeProtocol.Announce announce -> scheduler.learn(announce.table());
            case ProbeProtocol.Free(long tableId) ->
                scheduler.free(tableId, () -> link.send(new ProbeProtocol.Freed(tableId)));
        }
    }

    @Override
    public void onClosed() {
        unwatchFences.run();
        unwatchHead.run();
        unwatchBig.run();
        List.copyOf(holds.keySet()).forEach(this::release);
    }

    /** It leaves at once. A pause in the rest of the turn would leave the controller with a reading that is out of date. */
    private void tellHead() {
        if (continuity.isSure() && link.isWritable()) {
            link.send(new ProbeProtocol.Acknowledged(acknowledgements.acknowledged(), group.bookmark()));
            link.flush();
        }
    }

    /**
     * The reading is taken before the hold is let go. Writers need not wait for the quorum as well: it only has to show
     * that no other primary could have acknowledged anything by now.
     */
    private void confirm(ProbeProtocol.Confirm confirm) {
        boolean stillTheHead = continuity.isSure() && acknowledgements.acknowledged() == confirm.position();
        release(confirm.id());
        if (stillTheHead) {
            group.readBarrier(leading -> link.send(new ProbeProtocol.Verdict(confirm.id(), leading)));
        } else {
            link.send(new ProbeProtocol.Verdict(confirm.id(), false));
        }
    }

    private void recall(@Nullable Bookmark bookmark) {
        continuity.check(bookmark, continues -> link.send(new ProbeProtocol.Recalled(bookmark, continues)));
    }

    private void release(long id) {
        Acknowledgements.Hold hold = holds.remove(id);
        if (hold != null) {
            hold.release();
        }
    }

    private void summarize(long id) {
        summaries.accept(summary -> {
            link.send(new ProbeProtocol.Summarized(id, summary));
            feeds.sendNow();
        });
    }
}
