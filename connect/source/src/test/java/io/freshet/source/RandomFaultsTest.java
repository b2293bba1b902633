package io.freshet.source;

import static io.freshet.source.SimulatedSource.REPLICAS;
import static io.freshet.source.SimulatedSource.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random transactions, probes and readers under random faults. Afterwards a model runs the acknowledged transactions in
 * the order of their positions, and must agree with all that any client was told. Run more seeds with {@code
 * -Dsource.seeds=N}, and from {@code -Dsource.firstSeed=S}.
 */
class RandomFaultsTest {
    /** More than a turn's work, so that wide statements take the lane and commit in pieces. */
    private static final int ROWS = 2500;

    private static final int SESSIONS = 5;
    private static final int RANGES = 2;

    static LongStream seeds() {
        long first = Long.getLong("source.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("source.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAnswerFitsOneSerialHistory(long seed) {
        new Run(seed, Traffic.PLAIN).runAndCheck();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAnswerFitsWhileTablesMoveToFilesAndBack(long seed) {
        Traffic traffic = Traffic.values()[(int) (seed % Traffic.values().length)];
        new Run(seed, traffic, "storage.memory_bytes", 1 << 30, "storage.buffer_bytes", 2000, "storage.gather_ms", 0)
                .runAndCheck();
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(new Run(99, Traffic.PLAIN).runAndCheck()).isEqualTo(new Run(99, Traffic.PLAIN).runAndCheck());
    }

    enum Traffic {
        PLAIN,
        /** Wide statements wait for a reader that takes them ahead. */
        PREPARED,
        /** Many more are wide, or long, and some lock. */
        SIDE_BY_SIDE
    }

    /** A transaction, the digests that it was answered, and the newest position acknowledged before it began. */
    private record Finished(List<Ledger.Step> steps, List<Long> digests, long notBefore) {}

    static final class Run {
        private final SimulatedSource source;
        private final Simulation sim;
        private final TreeMap<Long, Finished> committed = new TreeMap<>();

        private final List<Finished> positionless = new ArrayList<>();

        private final TreeMap<Long, Integer> contentsSeen = new TreeMap<>();
        private final boolean prepares;
        private final boolean isWide;
        private long lastAcknowledged;
        private long lastMoment;
        private int busySessions;
        private boolean stopped;

        Run(long seed, Traffic traffic, Object... moreSettings) {
            this.prepares = traffic != Traffic.PLAIN;
            this.isWide = traffic == Traffic.SIDE_BY_SIDE;
            Stream<Object> settings = Stream.of(
                    "consensus.checkpoint_bytes",
                    20_000,
                    "source.replica_checkpoint_bytes",
                    20_000,
                    "storage.memory_bytes",
                    seed % 5 < 2 ? 10_000 : 1 << 30,
                    "source.window_bytes",
                    seed % 2 == 0 ? 30_000 : 3_000_000,
                    "source.prepare_rows",
                    prepares ? 100 + 200 * (seed % 7) : 50_000);
            source = new SimulatedSource(
                    seed,
                    Ledger.SCHEMA,
                    Stream.concat(settings, Stream.of(moreSettings)).toArray());
            sim = source.sim;
        }

        long runAndCheck() {
            sim.network().setWindow(8 << sim.random().nextInt(8, 18));
            new Session(source.writer, List.of(Ledger.load(source.sql, 0, ROWS)), false).proceed();
            sim.runUntil(() -> lastAcknowledged == 1);
            if (isWide) {
                // Computing then takes time, so that requests arrive in the middle of jobs.
                sim.setEventSpacing(Duration.ofNanos(20_000));
            }
            SourceWriter second = SourceWriter.connect(sim.tool("other"), SimulatedSource.NAME);
            for (int i = 1; i < SESSIONS; i++) {
                startSession(second);
            }
            source.client.every(Duration.ofMillis(25), this::findMoment);
            Watcher watcher = new Watcher();
            AheadWatcher shadow = prepares
                    ? new AheadWatcher(
                            source,
                            source.client,
                            source.sql.table("accounts").id(),
                            () -> lastMoment,
                            this::onRowsSeen)
                    : null;
            List<String> nodes = new ArrayList<>(VOTERS);
            nodes.addAll(REPLICAS);
            FaultInjector faults = new FaultInjector(sim, nodes, List.of("client", "other"));
            faults.start(Duration.ofMillis(500));
            sim.runFor(Duration.ofSeconds(5));
            faults.stop();
            sim.runFor(Duration.ofSeconds(1));
            stopped = true;
            sim.runUntil(() -> busySessions == 0);
            long head = source.head();
            sim.runUntil(() -> watcher.position == head);
            if (shadow != null) {
                sim.runUntil(() -> shadow.position == head && !shadow.isAhead());
            }
            sim.runUntil(
                    () -> nodes.stream().allMatch(node -> source.status(node).position() == head));
            checkHistory(head);
            return sim.fingerprint();
        }

        private void onRowsSeen(long position, Map<List<Long>, Long> rows) {
            assertThat(contentsSeen.put(position, rows.hashCode())).isIn(null, rows.hashCode());
        }

        private void checkHistory(long head) {
            assertThat(committed.keySet())
                    .containsExactlyElementsOf(
                            LongStream.rangeClosed(1, head).boxed().toList());
            Ledger ledger = new Ledger();
            committed.forEach((position, transaction) -> {
                assertThat(position).isGreaterThan(transaction.notBefore());
                assertThat(transaction.digests())
                        .as(() -> "position " + position + ": " + describe(transaction))
                        .isEqualTo(replay(transaction, ledger));
                if (contentsSeen.containsKey(position)) {
                    assertThat(contentsSeen.get(position))
                            .as("what the reader had at %d", position)
                            .isEqualTo(ledger.rows().hashCode());
                }
                positionless.removeIf(other ->
                        other.notBefore() <= position && other.digests().equals(replay(other, ledger.copy())));
            });
            assertThat(positionless.stream().map(Run::describe))
                    .as("answers that no state since they began explains")
                    .isEmpty();
        }

        private static List<Long> replay(Finished transaction, Ledger ledger) {
            return transaction.steps().stream()
                    .limit(transaction.digests().size())
                    .map(step -> step.model().apply(ledger))
                    .toList();
        }

        private static String describe(Finished transaction) {
            return transaction.steps().stream().map(Ledger.Step::text).toList() + " -> " + transaction.digests();
        }

        private void findMoment() {
            long before = lastAcknowledged;
            SourceProbe.Attempt[] attempt = new SourceProbe.Attempt[1];
            attempt[0] = source.probe.begin(Duration.ofMillis(10), position -> {
                long betweenRounds = lastAcknowledged;
                attempt[0].confirm(verdict -> {
                    if (verdict instanceof SourceProbe.Verdict.Stood) {
                        assertThat(position).isGreaterThanOrEqualTo(Math.max(before, betweenRounds));
                        lastMoment = Math.max(lastMoment, position);
                    }
                });
            });
            source.client.schedule(Duration.ofSeconds(1), attempt[0]::abandon);
        }

        private void startSession(SourceWriter writer) {
            RandomGenerator random = sim.random();
            int length = random.nextInt(isWide ? 4 : 12) == 0 ? 12 : random.nextInt(1, 4);
            List<Ledger.Step> steps = IntStream.range(0, length)
                    .mapToObj(_ -> isWide && random.nextInt(3) == 0
                            ? Ledger.randomStepOnAStretch(source.sql, random, ROWS)
                            : Ledger.randomStep(source.sql, random, ROWS))
                    .toList();
            new Session(writer, steps, random.nextBoolean()).proceed();
        }

        /** One transaction, which starts another when it ends. */
        private final class Session {
            private final SourceWriter writer;
            private final Transaction transaction;
            private final Finished record;
            private final boolean interactive;
            private Duration commitSent = Duration.ofDays(1);

            Session(SourceWriter writer, List<Ledger.Step> steps, boolean interactive) {
                this.writer = writer;
                this.transaction = writer.begin();
                this.record = new Finished(steps, new ArrayList<>(), lastAcknowledged);
                this.interactive = interactive;
                busySessions++;
                if (isWide && sim.random().nextInt(6) == 0) {
                    transaction.lockFor(Duration.ofMillis(100));
                    transaction.takeTurns(sim.random().nextBoolean());
                }
            }

            void proceed() {
                List<Operation> rest = record.steps().stream()
                        .skip(record.digests().size())
                        .map(Ledger.Step::operation)
                        .toList();
                boolean commits = !interactive || rest.isEmpty();
                Consumer<TransactionResult> next = result -> sim.after(Duration.ZERO, () -> onResult(result, commits));
                if (commits) {
                    commitSent = sim.elapsed();
                    if (prepares && sim.random().nextInt(20) == 0) {
                        transaction.prepare(Prepare.ON);
                    }
                    transaction.commit(rest, next);
                } else {
                    transaction.execute(rest.subList(0, 1), next);
                }
            }

            private void onResult(TransactionResult result, boolean wasCommit) {
                switch (result) {
                    case TransactionResult.Done done -> {
                        done.effects().forEach(effect -> record.digests().add(Ledger.digest(effect)));
                        if (!wasCommit) {
                            proceed();
                            return;
                        }
                        onCommitted(done.position());
                    }
                    case TransactionResult.Failed failed -> onFailed(failed);
                }
                busySessions--;
                sim.after(Duration.ofMillis(sim.random().nextInt(60)), () -> {
                    if (!stopped) {
                        startSession(writer);
                    }
                });
            }

            private void onCommitted(long position) {
                if (position == TransactionResult.NO_POSITION) {
                    positionless.add(record);
                } else {
                    assertThat(committed.put(position, record)).isNull();
                    lastAcknowledged = Math.max(lastAcknowledged, position);
                }
            }

            private void onFailed(TransactionResult.Failed failed) {
                // A commit may be sent under a lease that has all but run out on its way. The primary then waits a
                // second for a renewal, which is the soonest that it may be given up. It must then take no position.
                if (SimulatedSource.state(failed).equals("57P03")) {
                    assertThat(failed.error().message()).startsWith("contact with");
                    assertThat(sim.elapsed().minus(commitSent)).isGreaterThan(Duration.ofSeconds(1));
                    return;
                }
                if (interactive) {
                    assertThat(SimulatedSource.state(failed)).isIn("23505", "40001");
                    return;
                }
                assertThat(SimulatedSource.state(failed)).isEqualTo("23505");
                failed.effects().forEach(effect -> record.digests().add(Ledger.digest(effect)));
                record.digests().add(Ledger.DUPLICATE_KEY);
                positionless.add(record);
            }
        }

        /** Does what workers do: fills each key range from a snapshot, and then steps from moment to moment. */
        private final class Watcher {
            private final List<SourceReader.RowStream> streams = new ArrayList<>();
            private Collected contents = new Collected();
            private long position = -1;
            private long target = -1;

            Watcher() {
                source.client.every(Duration.ofMillis(40), this::step);
            }

            private void step() {
                streams.forEach(stream -> stream.setReading(sim.random().nextInt(4) > 0));
                boolean arrived = contents.completed == streams.size();
                if (arrived && target > position) {
                    position = target;
                    onRowsSeen(position, contents.rows);
                }
                if (contents.notKept
                        || streams.isEmpty()
                        || (!stopped && sim.random().nextInt(40) == 0)) {
                    refill();
                } else if (arrived && lastMoment > position) {
                    target = lastMoment;
                    contents.completed = 0;
                    streams.forEach(stream -> stream.changes(position, target, contents));
                }
            }

            private void refill() {
                streams.forEach(SourceReader.Stream::close);
                streams.clear();
                target = contents.notKept ? lastMoment : sim.random().nextLong(lastMoment + 1);
                position = -1;
                contents = new Collected();
                Selection.TableColumns columns =
                        new Selection.TableColumns(source.sql.table("accounts").id(), new int[] {0, 1, 2});
                for (int range = 0; range < RANGES; range++) {
                    // The first is read as a backup's is.
                    streams.add(source.reader.open(
                            new Selection(List.of(columns), new KeyRange(range, RANGES)),
                            range == 0 ? Narrowing.ALL_IN_BULK : null));
                    streams.getLast().snapshot(target, contents);
                }
            }
        }
    }
}
