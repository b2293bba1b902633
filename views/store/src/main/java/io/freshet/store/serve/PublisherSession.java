package io.freshet.store.serve;

import io.freshet.runtime.net.Link;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Publishing;
import io.freshet.store.protocol.Publishing.Standing;
import io.freshet.store.protocol.Result;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.shard.StoredView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Proposes one publisher's commands, and keeps it told where its views stand. The publisher bounds what is in flight. */
final class PublisherSession implements Link.Listener<Publishing.Request> {
    private final Leadership leadership;
    private final Link<Publishing.Reply> link;
    private final Audit audit;
    private final Consumer<PublisherSession> onClosed;
    private final Room room;
    /** Those that wait for the {@link PieceGate}, or behind one that does. */
    private final Deque<Publishing.Submit> waiting = new ArrayDeque<>();

    private final Runnable proposeWaiting = this::proposeWaiting;
    private long[] watched = {};
    private List<List<StoredView>> cohorts = List.of();
    private List<Standing> reported = List.of();
    private Publishing.@Nullable ForkStanding reportedFork;
    private @Nullable FencingToken held;
    private boolean regrouped;
    private boolean begun;

    PublisherSession(
            Leadership leadership,
            Link<Publishing.Reply> link,
            Audit audit,
            Room room,
            Consumer<PublisherSession> onClosed) {
        this.room = room;
        this.leadership = leadership;
        this.link = link;
        this.audit = audit;
        this.onClosed = onClosed;
    }

    void begin() {
        begun = true;
        report();
    }

    void close() {
        waiting.clear();
        link.close();
    }

    boolean isOpen() {
        return link.isOpen();
    }

    @Override
    public void onMessage(Publishing.Request request) {
        switch (request) {
            case Publishing.Watch(long[] views) -> {
                watched = views;
                regrouped = true;
                report();
            }
            case Publishing.Announce step -> leadership.announce(step);
            case Publishing.Forking sign -> leadership.forks().hear(sign);
            case Publishing.Submit submit -> {
                waiting.addLast(submit);
                if (waiting.size() == 1) {
                    proposeWaiting();
                }
            }
        }
    }

    private void proposeWaiting() {
        PieceGate gate = leadership.gate();
        while (!waiting.isEmpty()) {
            Command next = waiting.getFirst().command();
            long bytes = gatedBytes(next);
            if (bytes > 0 && !(gate.isOpen() && leadership.hasMemoryForPieces())) {
                gate.await(proposeWaiting);
                return;
            }
            propose(waiting.removeFirst().id(), next, bytes);
        }
    }

    /** The size of a piece of a big step, or of a fork's step. Any other command counts as nothing. */
    private long gatedBytes(Command command) {
        long bytes = command instanceof Command.Apply piece && (piece.count() != 1 || leadership.isForked(piece))
                ? ViewDelta.byteSize(piece.deltas())
                : 0;
        return bytes < PieceGate.LEAST_BYTES ? 0 : bytes;
    }

    private void propose(long id, Command command, long gatedBytes) {
        if (command instanceof Command.Leased leased) {
            held = leased.token();
        }
        Result refusal = command instanceof Command.Apply piece ? room.refusal(piece, watched) : null;
        if (refusal != null) {
            link.send(new Publishing.Answer(id, refusal));
        } else if (command instanceof Command.Acquire acquire
                && !leadership.stoppedViews().admit(acquire)) {
            // The publisher asks again after the next report.
            link.send(new Publishing.Answer(id, new Result.Contested()));
            regrouped = true;
        } else {
            leadership.gate().enter(gatedBytes);
            leadership.propose(command, result -> {
                answer(id, command, result);
                leadership.gate().leave(gatedBytes);
            });
        }
    }

    /** The holder has most likely died, and a standby takes a free lease sooner. A long step is left to be sent again. */
    @Override
    public void onClosed() {
        onClosed.accept(this);
        waiting.clear();
        if (held != null && leadership.shard().leases().isBetweenSteps(held)) {
            leadership.propose(new Command.Release(held), _ -> {});
        }
    }

    void onRegrouped() {
        regrouped = true;
    }

    /** Sends what has changed since the last report. Between regroupings that costs nothing for each view. */
    void report() {
        if (!begun || watched.length == 0 || !link.isWritable()) {
            return;
        }
        List<long[]> members = null;
        if (regrouped) {
            regrouped = false;
            cohorts = findCohorts();
            members = cohorts.stream()
                    .map(views -> views.stream().mapToLong(StoredView::id).toArray())
                    .toList();
        }
        List<Standing> standings = cohorts.stream()
                .map(views -> leadership.standing(views.getFirst()))
                .toList();
        Publishing.ForkStanding fork = findFork();
        if (members != null || !standings.equals(reported) || !Objects.equals(fork, reportedFork)) {
            reported = standings;
            reportedFork = fork;
            link.send(new Publishing.Report(members, standings, fork));
        }
    }

    private Publishing.@Nullable ForkStanding findFork() {
        if (leadership.shard().forks().all().isEmpty()) {
            return null;
        }
        return cohorts.stream()
                .flatMap(List::stream)
                .map(StoredView::fork)
                .filter(Objects::nonNull)
                .findFirst()
                .map(leadership.forks()::standing)
                .orElse(null);
    }

    private void answer(long id, Command command, Result result) {
        if (command instanceof Command.Apply piece) {
            audit.note(link.peer(), piece, result);
        }
        link.send(new Publishing.Answer(id, result));
        if (command instanceof Command.Acquire) {
            audit.noteAcquire(link.peer(), result);
        }
        if (command instanceof Command.Acquire
                || command instanceof Command.Fork
                || command instanceof Command.Switch) {
            regrouped = true;
            report();
        }
    }

    private List<List<StoredView>> findCohorts() {
        Map<Standing, List<StoredView>> found = new LinkedHashMap<>();
        for (long id : watched) {
            StoredView view = leadership.shard().directory().findRunning(id);
            if (view != null) {
                found.computeIfAbsent(leadership.standing(view), _ -> new ArrayList<>())
                        .add(view);
            }
        }
        return List.copyOf(found.values());
    }
}
