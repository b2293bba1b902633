package io.freshet.source.client;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.client.LeaderLink;
import io.freshet.core.Check;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.BigTransaction;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.SourceProbe;
import io.freshet.source.wire.ProbeProtocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Asks the primary about its head. An attempt ends with its session, so both its rounds reach one leadership. */
public final class PrimaryProbe implements SourceProbe {
    private record Question(Consumer<Optional<Summary>> callback, Timer deadline) {}

    private final Env env;
    private final LeaderLink<ProbeProtocol.Request, ProbeProtocol.Reply> link;
    private final Map<Long, Round> attempts = new LinkedHashMap<>();
    private final Map<Long, Question> questions = new LinkedHashMap<>();
    private final Map<Long, Runnable> freeing = new HashMap<>();
    private @Nullable Bookmark bookmark;
    private boolean hasRequirement;
    private boolean forgotten;
    private Consumer<TableDef> onOverdueFence = _ -> {};
    private @Nullable Consumer<List<BigTransaction>> onBigTransactions;
    private boolean isWatchingBig;
    private boolean isWatchingHead;

    /** The last position that this session's primary has told of. */
    private long told = Round.UNANSWERED;

    private long nextId;

    public PrimaryProbe(Env env, String source) {
        this.env = env;
        this.link = new LeaderLink<>(env, env.config().sourceVoters(source), ProbeProtocol.PROTOCOL, new Session());
    }

    @Override
    public Attempt begin(Duration hold, LongConsumer position) {
        Round attempt = new Round(nextId++, position);
        attempts.put(attempt.id, attempt);
        attempt.inSession = link.isWritable() && link.send(new ProbeProtocol.Hold(attempt.id, hold.toNanos()));
        return attempt;
    }

    @Override
    public void watchHead() {
        if (!isWatchingHead) {
            isWatchingHead = link.send(new ProbeProtocol.WatchHead());
        }
    }

    @Override
    public void summarize(Duration timeout, Consumer<Optional<Summary>> callback) {
        long id = nextId++;
        questions.put(id, new Question(callback, env.schedule(timeout, () -> answer(id, Optional.empty()))));
        link.send(new ProbeProtocol.Summarize(id));
    }

    @Override
    public void free(long tableId, Runnable done) {
        freeing.put(tableId, done);
        link.send(new ProbeProtocol.Free(tableId));
    }

    @Override
    public void requireHistory(@Nullable Bookmark place) {
        hasRequirement = true;
        bookmark = place;
        forgotten = false;
        link.send(new ProbeProtocol.Recall(place));
    }

    @Override
    public @Nullable Bookmark bookmark() {
        return bookmark;
    }

    @Override
    public boolean hasForgotten() {
        return forgotten;
    }

    @Override
    public @Nullable String trouble() {
        return forgotten
                ? "which has lost commits that views have read. Put back its voters' folders, or drop every view"
                        + " that reads it and then create them again"
                : null;
    }

    @Override
    public void onOverdueFence(Consumer<TableDef> listener) {
        onOverdueFence = listener;
    }

    @Override
    public void announce(TableDef table) {
        link.send(new ProbeProtocol.Announce(table));
    }

    @Override
    public void expire(ExpiryOrder order) {
        if (link.isWritable()) {
            link.send(new ProbeProtocol.Expire(order));
        }
    }

    @Override
    public void watchBigTransactions(Consumer<List<BigTransaction>> listener) {
        onBigTransactions = listener;
        startWatchingBig();
    }

    @Override
    public void deferSeal(BigTransaction.Id id) {
        link.send(new ProbeProtocol.DeferSeal(id));
    }

    @Override
    public void releaseSeal(BigTransaction.Id id) {
        link.send(new ProbeProtocol.ReleaseSeal(id));
    }

    private void startWatchingBig() {
        if (!isWatchingBig && onBigTransactions != null) {
            isWatchingBig = link.send(new ProbeProtocol.WatchBigTransactions());
        }
    }

    private void tellOfBig(List<BigTransaction> open) {
        if (onBigTransactions != null) {
            onBigTransactions.accept(open);
        }
    }

    @Override
    public boolean isResponsive() {
        return !forgotten && link.isResponsive();
    }

    @Override
    public void close() {
        link.close();
        attempts.clear();
        freeing.clear();
        questions.values().forEach(question -> question.deadline().cancel());
        questions.clear();
    }

    private void answer(long id, Optional<Summary> summary) {
        Question question = questions.remove(id);
        if (question != null) {
            question.deadline().cancel();
            question.callback().accept(summary);
        }
    }

    private void conclude(long id, boolean stillTheHead) {
        Round attempt = attempts.remove(id);
        if (attempt != null && attempt.verdict != null) {
            attempt.verdict.accept(Verdict.of(stillTheHead));
        }
    }

    private final class Round implements Attempt {
        private static final long UNANSWERED = -1;

        final long id;
        final LongConsumer onPosition;
        long position = UNANSWERED;
        boolean inSession;

        @Nullable
        Consumer<Verdict> verdict;

        Round(long id, LongConsumer onPosition) {
            this.id = id;
            this.onPosition = onPosition;
        }

        @Override
        public OptionalLong useLastTold() {
            if (!inSession || told == UNANSWERED) {
                return OptionalLong.empty();
            }
            position = told;
            return OptionalLong.of(position);
        }

        @Override
        public void confirm(Consumer<Verdict> callback) {
            Check.that(position != UNANSWERED, "round two was started before round one was answered");
            verdict = callback;
            if (inSession) {
                link.send(new ProbeProtocol.Confirm(id, position));
            } else {
                env.execute(() -> conclude(id, false));
            }
        }

        @Override
        public void abandon() {
            if (attempts.remove(id) != null && inSession && verdict == null) {
                link.send(new ProbeProtocol.Release(id));
            }
        }
    }

    private final class Session implements LeaderLink.Listener<ProbeProtocol.Reply> {
        @Override
        public void onConnected(String leader) {
            if (hasRequirement) {
                link.send(new ProbeProtocol.Recall(bookmark));
            }
            isWatchingBig = false;
            startWatchingBig();
            questions.keySet().forEach(id -> link.send(new ProbeProtocol.Summarize(id)));
        }

        @Override
        public void onMessage(ProbeProtocol.Reply reply) {
            switch (reply) {
                case ProbeProtocol.Recalled recalled ->
                    forgotten = !recalled.continues() && Objects.equals(recalled.bookmark(), bookmark);
                case ProbeProtocol.Held held -> {
                    bookmark = held.bookmark();
                    Round attempt = attempts.get(held.id());
                    if (attempt != null && attempt.position == Round.UNANSWERED) {
                        attempt.position = held.position();
                        attempt.onPosition.accept(held.position());
                    }
                }
                case ProbeProtocol.Acknowledged head -> {
                    bookmark = head.bookmark();
                    told = head.position();
                }
                case ProbeProtocol.LossAccepted _ -> {}
                case ProbeProtocol.BigTransactions(List<BigTransaction> open) -> tellOfBig(open);
                case ProbeProtocol.Verdict verdict -> conclude(verdict.id(), verdict.stillTheHead());
                case ProbeProtocol.FenceOverdue(TableDef table) -> onOverdueFence.accept(table);
                case ProbeProtocol.Freed(long tableId) ->
                    Optional.ofNullable(freeing.remove(tableId)).ifPresent(Runnable::run);
                case ProbeProtocol.Summarized summarized -> answer(summarized.id(), Optional.of(summarized.summary()));
            }
        }

        @Override
        public void onDisconnected() {
            isWatchingHead = false;
            told = Round.UNANSWERED;
            tellOfBig(List.of());
            List<Round> cutShort = List.copyOf(attempts.values());
            cutShort.forEach(attempt -> attempt.inSession = false);
            cutShort.stream()
                    .filter(attempt -> attempt.verdict != null)
                    .forEach(attempt -> conclude(attempt.id, false));
        }
    }
}
