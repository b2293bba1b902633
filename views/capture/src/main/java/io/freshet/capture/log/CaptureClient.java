package io.freshet.capture.log;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.CaptureLog;
import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.ReusedPositions;
import io.freshet.connect.api.SourceStatus;
import io.freshet.consensus.client.LeaderLink;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.BigTransaction;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.SourceProbe;
import io.freshet.source.SourceProbe.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Asks the leader of a followed source's log. It belongs to one loop, and follows the leader by itself. */
public final class CaptureClient implements CaptureLog {
    private record Question(Consumer<Optional<SourceProbe.Summary>> callback, Timer deadline) {}

    private record Awaited(Predicate<Cursor> test, CompletableFuture<Long> position) {}

    /** With this many verdicts outstanding the stream lags, and a few attempts a second are enough. */
    private static final int MANY_VERDICTS = 16;

    private static final int MOST_VERDICTS = 1024;
    private static final Duration LAGGING_INTERVAL = Duration.ofMillis(250);
    private static final Duration ASK_AGAIN = Duration.ofMillis(250);

    private static final Duration CURSOR_POLL = Duration.ofMillis(10);
    private static final Duration ELECTION_POLL = Duration.ofMillis(20);
    private static final Duration ELECTION_PATIENCE = Duration.ofSeconds(10);

    private final Env env;

    private final LeaderLink<CaptureProtocol.Request, CaptureProtocol.Reply> link;
    private final Map<Long, Consumer<Verdict>> judging = new LinkedHashMap<>();
    private final Map<Long, Question> questions = new LinkedHashMap<>();

    /** Each is answered by any check with its id or a later one. */
    private final NavigableMap<Long, CompletableFuture<Boolean>> checking = new TreeMap<>();

    private final List<Awaited> awaiting = new ArrayList<>();

    private @Nullable SourceStatus status;
    private @Nullable ReusedPositions reused;
    private @Nullable Timer askingAgain;
    private Runnable onStatus = () -> {};
    private @Nullable Consumer<List<BigTransaction>> onBigTransactions;
    private boolean isWatchingBig;
    private long judgedAtNanos;
    private long nextId;
    private boolean isPolling;

    /** When it was first found that no leader knows the source's state, if that is still so. */
    private @Nullable Long unknownSinceNanos;

    public CaptureClient(Env env, SourceDef source) {
        this.env = env;
        this.link = CaptureProtocol.connect(env, source, new Session());
    }

    @Override
    public void onStatus(Runnable task) {
        onStatus = task;
    }

    @Override
    public @Nullable SourceStatus status() {
        return link.isResponsive() ? status : null;
    }

    /** Runs the task once {@link #status} is that of a leader that has looked at the servers, or the lack of one is no mere election. */
    public void afterElection(Runnable task) {
        SourceStatus now = status();
        if (now != null && now.state() != SourceStatus.State.STARTING) {
            unknownSinceNanos = null;
            task.run();
            return;
        }
        long since = unknownSinceNanos == null ? env.nanoTime() : unknownSinceNanos;
        unknownSinceNanos = since;
        if (env.nanoTime() - since < ELECTION_PATIENCE.toNanos()) {
            env.schedule(ELECTION_POLL, () -> afterElection(task));
        } else {
            task.run();
        }
    }

    /** Completes the future once {@link #surelyPast} holds for every commit so far. That takes a leader, however long it is in coming. */
    public void checkHistory(CompletableFuture<Boolean> checked) {
        checking.put(nextId++, checked);
        if (askingAgain == null) {
            askForCheck();
        }
    }

    /** Completes the future with a position at which the log's cursor passes the test. It asks until then, or until the future is done. */
    public void awaitCursor(Predicate<Cursor> test, CompletableFuture<Long> position) {
        awaiting.add(new Awaited(test, position));
        if (!isPolling) {
            pollCursor();
        }
    }

    /** The first frontier that is sure to have every commit up to a position of the upstream's log, by all that any leader has said. */
    public long surelyPast(long position) {
        return reused == null ? position : reused.past(position);
    }

    @Override
    public boolean takesReadings() {
        return judging.size() < MANY_VERDICTS
                || (judging.size() < MOST_VERDICTS && env.nanoTime() - judgedAtNanos >= LAGGING_INTERVAL.toNanos());
    }

    @Override
    public void judge(byte[] readings, Consumer<Verdict> callback) {
        long id = nextId++;
        judgedAtNanos = env.nanoTime();
        if (link.send(new CaptureProtocol.Judge(id, readings))) {
            judging.put(id, callback);
        } else {
            env.execute(() -> callback.accept(new Verdict.Moved()));
        }
    }

    @Override
    public void summarize(Duration timeout, Consumer<Optional<SourceProbe.Summary>> callback) {
        long id = nextId++;
        questions.put(id, new Question(callback, env.schedule(timeout, () -> answer(id, Optional.empty()))));
        link.send(new CaptureProtocol.Summarize(id));
    }

    @Override
    public void expire(ExpiryOrder order) {
        if (link.isWritable()) {
            link.send(new CaptureProtocol.Expire(order));
        }
    }

    @Override
    public void watchBigTransactions(Consumer<List<BigTransaction>> listener) {
        onBigTransactions = listener;
        startWatchingBig();
    }

    private void startWatchingBig() {
        if (!isWatchingBig && onBigTransactions != null) {
            isWatchingBig = link.send(new CaptureProtocol.WatchBigTransactions());
        }
    }

    private void tellOfBig(List<BigTransaction> open) {
        if (onBigTransactions != null) {
            onBigTransactions.accept(open);
        }
    }

    @Override
    public void close() {
        link.close();
        judging.clear();
        onChecked(Long.MAX_VALUE);
        List.copyOf(awaiting)
                .forEach(each -> each.position.completeExceptionally(
                        new SqlException(SqlState.UNDEFINED_OBJECT, "the source has been dropped")));
        List.copyOf(questions.keySet()).forEach(id -> answer(id, Optional.empty()));
    }

    private void pollCursor() {
        awaiting.removeIf(each -> each.position.isDone());
        isPolling = !awaiting.isEmpty();
        if (isPolling) {
            if (link.isResponsive()) {
                link.send(new CaptureProtocol.ReadCursor(nextId++));
            }
            env.schedule(CURSOR_POLL, this::pollCursor);
        }
    }

    private void onCursor(CaptureProtocol.CursorRead read) {
        Cursor cursor = read.cursor();
        awaiting.stream()
                .filter(each -> cursor != null && each.test.test(cursor))
                .toList()
                .forEach(each -> each.position.complete(read.head()));
    }

    private void askForCheck() {
        if (askingAgain != null) {
            askingAgain.cancel();
            askingAgain = null;
        }
        checking.values().removeIf(CompletableFuture::isDone);
        if (!checking.isEmpty()) {
            link.send(new CaptureProtocol.CheckHistory(checking.lastKey()));
            askingAgain = env.schedule(ASK_AGAIN, this::askForCheck);
        }
    }

    private void onChecked(long id) {
        List<CompletableFuture<Boolean>> answered =
                List.copyOf(checking.headMap(id, true).values());
        if (!answered.isEmpty()) {
            answered.forEach(checked -> checked.complete(true));
            askForCheck();
        }
    }

    private void answer(long id, Optional<SourceProbe.Summary> summary) {
        Question question = questions.remove(id);
        if (question != null) {
            question.deadline().cancel();
            question.callback().accept(summary);
        }
    }

    private final class Session implements LeaderLink.Listener<CaptureProtocol.Reply> {
        @Override
        public void onConnected(String leader) {
            isWatchingBig = false;
            startWatchingBig();
            questions.keySet().forEach(id -> link.send(new CaptureProtocol.Summarize(id)));
        }

        @Override
        public void onMessage(CaptureProtocol.Reply reply) {
            switch (reply) {
                case CaptureProtocol.Reported reported -> {
                    status = reported.status();
                    if (status.state() != SourceStatus.State.STARTING) {
                        unknownSinceNanos = null;
                    }
                    onStatus.run();
                }
                case CaptureProtocol.HistoryChecked checked -> {
                    reused =
                            checked.reused() == null ? reused : checked.reused().and(reused);
                    onChecked(checked.id());
                }
                case CaptureProtocol.BigTransactions(List<BigTransaction> open) -> tellOfBig(open);
                case CaptureProtocol.Summarized summarized ->
                    answer(summarized.id(), Optional.of(summarized.summary()));
                case CaptureProtocol.Judged judged ->
                    Check.notNull(
                                    judged.verdict() instanceof Verdict.Deferred
                                            ? judging.get(judged.id())
                                            : judging.remove(judged.id()),
                                    "the question")
                            .accept(judged.verdict());
                case CaptureProtocol.CursorRead read -> onCursor(read);
                case CaptureProtocol.Saved _, CaptureProtocol.Loaded _ ->
                    throw new IllegalStateException("no image was asked for");
            }
        }

        @Override
        public void onDisconnected() {
            status = null;
            tellOfBig(List.of());
            List<Consumer<Verdict>> cutShort = List.copyOf(judging.values());
            judging.clear();
            cutShort.forEach(callback -> callback.accept(new Verdict.Moved()));
        }
    }
}
