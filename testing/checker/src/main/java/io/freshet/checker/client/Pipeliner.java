package io.freshet.checker.client;

import io.freshet.bench.wire.Loops;
import io.freshet.bench.wire.PgConnection;
import io.freshet.bench.wire.ServerError;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Attempt;
import io.freshet.checker.judge.Ledger;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Step;
import io.netty.channel.EventLoop;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Sends transactions without waiting for their answers. Some must fail, which may cost the others nothing. */
final class Pipeliner extends Client {
    private static final Duration SILENCE = Duration.ofSeconds(5);
    private static final Duration VISIT = Duration.ofSeconds(5);
    private static final Pattern PARAMETER = Pattern.compile("\\?");

    /** An account that cannot be opened twice. */
    private static final Step DOOMED = new Step.Open(-1, 0, 0);

    /** The end of one transaction, or of the connection, and the monotonic time of that. */
    private record Answer(@Nullable SQLException error, Frontier lastCommit, long at) {}

    /** A pipeline with commits in doubt, which have landed by some monotonic time, or never will. */
    private record Doubt(List<Attempt> attempts, long settledAt) {}

    private final String source;
    private final Ledger ledger;
    private final EventLoop loop;
    private final SplittableRandom random;
    private final Queue<Doubt> doubts = new ArrayDeque<>();

    Pipeliner(Context context, String source, int home, Loops loops, SplittableRandom random) {
        super(context, "pipeliner-" + source, home, SILENCE);
        this.source = source;
        this.ledger = context.judge().ledger(source);
        this.loop = loops.all().getFirst();
        this.random = random;
    }

    @Override
    void takeTurn() throws SQLException {
        Line line = new Line();
        try {
            line.open();
            for (long end = System.nanoTime() + VISIT.toNanos(); System.nanoTime() < end && !isStopping(); ) {
                Pause.millis(random.nextInt(50, 400));
                sendPipeline(line);
                reviewDoubts();
            }
        } finally {
            line.close();
        }
        moveOn();
    }

    private void sendPipeline(Line line) throws SQLException {
        List<Attempt> attempts = new ArrayList<>();
        for (int left = random.nextInt(2, Books.LONGEST_PIPELINE + 1); left > 0; left--) {
            long ticket = Writer.TICKETS.incrementAndGet();
            Step stamp = new Step.Stamp(Books.PIPELINER, ticket);
            Step add = new Step.Add(random.nextInt(Books.ACCOUNT_NUMBERS), random.nextInt(-50, 51));
            attempts.add(ledger.sending(
                    ticket, random.nextInt(10) == 0 ? List.of(stamp, add, DOOMED, DOOMED) : List.of(stamp, add)));
        }
        line.send(attempts.stream().map(Attempt::steps).toList());
        SQLException lost = null;
        long position = 0;
        for (Attempt attempt : attempts) {
            Answer answer = lost == null ? line.next() : new Answer(lost, Frontier.EMPTY, System.nanoTime());
            SQLException error = answer.error();
            if (error == null) {
                long given = answer.lastCommit().at(source);
                check(given > position, attempt + " got " + given + ", and the one before it " + position);
                position = given;
                ledger.answered(attempt, new Attempt.Acknowledged(given), answer.at());
            } else {
                lost = isConnectionLost(error) ? error : null;
                refused(attempt, error);
            }
        }
        if (attempts.stream().anyMatch(attempt -> attempt.outcome().join() instanceof Attempt.Unknown)) {
            doubts.add(new Doubt(attempts, System.nanoTime() + SILENCE.toNanos()));
        }
        if (lost != null) {
            throw lost;
        }
    }

    private void refused(Attempt attempt, SQLException error) {
        String why = stateOf(error) + " " + error.getMessage();
        long precedesFrom = System.nanoTime() + graceAfter(error).toNanos();
        ledger.answered(
                attempt, isOutcomeUnknown(error) ? new Attempt.Unknown(why, precedesFrom) : new Attempt.Refused(why));
        if (stateOf(error).equals(Writer.DUPLICATE_KEY)) {
            check(attempt.steps().contains(DOOMED), attempt + " got the error of another transaction");
        } else if (!isConnectionLost(error)) {
            failed(error);
        }
    }

    private void reviewDoubts() {
        while (!doubts.isEmpty()
                && ledger.lastSentUpTo(ledger.readUpTo()) > doubts.element().settledAt()) {
            List<Long> positions = doubts.remove().attempts().stream()
                    .map(attempt -> ledger.lastPositionOf(Set.of(attempt.ticket())))
                    .filter(position -> position > 0)
                    .toList();
            check(positions.equals(positions.stream().sorted().toList()), "a pipeline landed at " + positions);
        }
    }

    private void check(boolean holds, String evidence) {
        context.verdict().check(Promise.IN_ORDER, holds, () -> label() + ": " + evidence);
    }

    /** One connection, which only the loop touches. */
    private final class Line implements PgConnection.Listener {
        private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
        private final CompletableFuture<PgConnection> connection = new CompletableFuture<>();

        /** Logs in, and prepares every statement, since an error in a pipeline would skip that. */
        void open() throws SQLException {
            loop.execute(
                    () -> connection.complete(PgConnection.open(loop, gateway().endpoint(), this)));
            SQLException error = next().error();
            if (error == null) {
                send(List.of(List.of(new Step.Stamp(-1, 0), new Step.Add(-1, 0), DOOMED, DOOMED)));
                error = next().error();
            }
            if (error == null || !stateOf(error).equals(Writer.DUPLICATE_KEY)) {
                throw error == null ? new SQLException("one key was inserted twice") : error;
            }
        }

        void send(List<List<Step>> transactions) {
            loop.execute(() -> {
                for (List<Step> steps : transactions) {
                    steps.forEach(this::execute);
                    connection.join().sync();
                }
            });
        }

        private void execute(Step step) {
            AtomicInteger count = new AtomicInteger();
            String sql = PARAMETER.matcher(step.sql(source)).replaceAll(_ -> "\\$" + count.incrementAndGet());
            connection
                    .join()
                    .execute(
                            sql,
                            count.get(),
                            index -> step.parameters().get(index).toString());
        }

        Answer next() {
            try {
                Answer answer = answers.poll(SILENCE.toMillis(), TimeUnit.MILLISECONDS);
                if (answer != null) {
                    return answer;
                }
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            close();
            return lost("the gateway is silent");
        }

        void close() {
            loop.submit(() -> connection.join().close()).syncUninterruptibly();
        }

        @Override
        public void ready(@Nullable ServerError error) {
            answers.add(new Answer(
                    error == null ? null : new SQLException(error.message(), error.sqlState()),
                    Frontier.parse(connection.join().parameter("freshet.last_commit")),
                    System.nanoTime()));
        }

        @Override
        public void closed() {
            answers.add(lost("the connection is closed"));
        }

        @Override
        public void broken(Throwable cause) {
            failed(new SQLException(cause.toString()));
        }

        private static Answer lost(String why) {
            return new Answer(new SQLException(why, "08006"), Frontier.EMPTY, System.nanoTime());
        }
    }
}
