package io.freshet.source;

import io.freshet.core.Check;
import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.plan.Write;
import io.freshet.runtime.Env;
import io.freshet.runtime.real.NettyEnv;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.HdrHistogram.Histogram;

/**
 * Times one source on real processes, without the rest of the cluster. One-row updates arrive open loop throughout, and
 * a moment is taken every 25 ms. Each phase prints how long its own work took and what the updates saw meanwhile,
 * and the longest that a moment took to be replayed.
 *
 * <p>The arguments are a new folder, a first port, the number of rows, the usual commit rate, and the phases: any of
 * {@code rate=N}, {@code copy=ROWS}, {@code update}, {@code fill}, {@code failover} and {@code truncate}.
 */
final class SourceBenchmark {
    private static final String COLUMNS = " (id bigint PRIMARY KEY, parent bigint, region text, status text,"
            + " weight int, cost bigint, promised bigint, eta bigint, delivered bigint);";
    private static final int LOAD_BATCH_ROWS = 10_000;
    private static final int LOAD_BATCHES_AHEAD = 4;
    private static final int FILL_GROUPS = 5;
    private static final int FILL_RANGES = 8;
    private static final int SMALL_TABLE_ROWS = 100_000;
    private static final long EPOCH_MICROS = 850_000_000_000_000L;

    private final Statements sql =
            new Statements(SourceProcesses.NAME, "CREATE TABLE s.big" + COLUMNS + "CREATE TABLE s.small" + COLUMNS);
    private final Histogram latencyMicros = new Histogram(3);
    private final Histogram replayMicros = new Histogram(3);
    private final SourceChanges.Reader replayed;
    private final SourceProcesses nodes;
    private final NettyEnv env;
    private final SourceWriter writer;
    private final SourceWriter bulkWriter;
    private final Env bulkEnv;
    private final SourceProbe probe;
    private final long rows;
    private Write update;
    private long updatedRows;
    private long rate;
    private long nextDueNanos;
    private long head;
    private long nextId;

    private SourceBenchmark(SourceProcesses nodes, NettyEnv env, long rows) {
        this.nodes = nodes;
        this.env = env;
        this.rows = rows;
        this.writer = SourceWriter.connect(env, SourceProcesses.NAME);
        this.probe = SourceProbe.connect(env, SourceProcesses.NAME);
        probe.requireHistory(null);
        this.replayed =
                SourceChanges.connect(env).open(env, SourceProcesses.NAME, new Selection(List.of(), KeyRange.ALL));
        this.bulkEnv = env.fork("bulk");
        this.bulkWriter = CompletableFuture.supplyAsync(
                        () -> SourceWriter.connect(bulkEnv, SourceProcesses.NAME), bulkEnv)
                .join();
        env.every(Duration.ofMillis(25), this::takeMoment);
        env.every(Duration.ofNanos(200_000), this::sendDueUpdates);
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        try (SourceProcesses nodes = new SourceProcesses(Path.of(args[0]), Integer.parseInt(args[1]))) {
            NettyEnv env = NettyEnv.tool(nodes.config(), "benchmark", Throwable::printStackTrace);
            SourceBenchmark benchmark = CompletableFuture.supplyAsync(
                            () -> new SourceBenchmark(nodes, env, Long.parseLong(args[2])), env)
                    .join();
            benchmark.run(Long.parseLong(args[3]), List.of(args).subList(4, args.length));
        }
    }

    private void run(long usualRate, List<String> phases) throws IOException, InterruptedException {
        measure("load " + SMALL_TABLE_ROWS + " rows", () -> copy("small", SMALL_TABLE_ROWS));
        nextId = 0;
        measure("load " + rows + " rows", () -> copy("big", rows));
        drive("big", usualRate);
        measure("warm up", () -> Thread.sleep(10_000));
        for (String phase : phases) {
            boolean ownsBigTable = phase.equals("update") || phase.equals("truncate");
            drive(
                    ownsBigTable ? "small" : "big",
                    phase.startsWith("rate=") ? Long.parseLong(phase.substring(5)) : usualRate);
            switch (phase.split("=", -1)[0]) {
                case "copy" -> measure(phase, () -> copy("big", Long.parseLong(phase.substring(5))));
                case "update" -> measure(phase, () -> commit("UPDATE s.big SET weight = weight + 1"));
                case "truncate" -> measure(phase, () -> commit("TRUNCATE s.big"));
                case "fill" -> measure(FILL_GROUPS * FILL_RANGES + " snapshots", this::fill);
                case "failover" -> failOver();
                default -> measure(phase, () -> Thread.sleep(10_000));
            }
            measure("  afterwards", () -> Thread.sleep(5000));
        }
    }

    private interface Work {
        void run() throws InterruptedException;
    }

    private void measure(String name, Work work) throws InterruptedException {
        CompletableFuture.runAsync(latencyMicros::reset, env)
                .thenRunAsync(replayMicros::reset, env)
                .join();
        Map<String, Duration> before = nodes.cpu();
        long start = System.nanoTime();
        work.run();
        double seconds = (System.nanoTime() - start) / 1e9;
        Histogram seen = CompletableFuture.supplyAsync(latencyMicros::copy, env).join();
        StringBuilder cores = new StringBuilder();
        nodes.cpu()
                .forEach((node, used) -> cores.append(
                        " %.2f".formatted(used.minus(before.get(node)).toNanos() / 1e9 / seconds)));
        System.out.printf(
                "%-20s %5.2f s %7.0f commits/s  p50 %6.1f  p99 %6.1f  max %6.1f  replayed %6.1f ms  cores%s%n",
                name,
                seconds,
                seen.getTotalCount() / seconds,
                seen.getValueAtPercentile(50) / 1e3,
                seen.getValueAtPercentile(99) / 1e3,
                seen.getMaxValue() / 1e3,
                CompletableFuture.supplyAsync(replayMicros::getMaxValue, env).join() / 1e3,
                cores);
    }

    private void drive(String table, long newRate) {
        CompletableFuture.runAsync(
                        () -> {
                            update = sql.write("UPDATE s." + table + " SET eta = eta + 1 WHERE id = $1");
                            updatedRows = table.equals("big") ? rows : SMALL_TABLE_ROWS;
                            nextDueNanos = env.nanoTime();
                            rate = newRate;
                        },
                        env)
                .join();
    }

    private void sendDueUpdates() {
        for (long now = env.nanoTime(); rate > 0 && nextDueNanos <= now; nextDueNanos += 1_000_000_000 / rate) {
            long due = nextDueNanos;
            byte[] id = Statements.words(env.random().nextLong(updatedRows));
            writer.begin().commit(List.of(new Operation.Change(update, id, 0)), result -> {
                SimulatedSource.position(result);
                latencyMicros.recordValue((env.nanoTime() - due) / 1000);
            });
        }
    }

    private void takeMoment() {
        SourceProbe.Attempt[] attempt = new SourceProbe.Attempt[1];
        attempt[0] = probe.begin(Duration.ofMillis(10), position -> attempt[0].confirm(_ -> awaitReplay(position)));
        env.schedule(Duration.ofSeconds(1), attempt[0]::abandon);
    }

    private void awaitReplay(long position) {
        if (position > head) {
            long began = env.nanoTime();
            Counter read = new Counter();
            replayed.changes(head, position, read);
            head = position;
            var _ = read.total.thenRun(() -> replayMicros.recordValue((env.nanoTime() - began) / 1000));
        }
    }

    private void commit(String statement) {
        CompletableFuture<TransactionResult> result = new CompletableFuture<>();
        bulkEnv.execute(() -> bulkWriter.begin().commit(sql.operations(statement), result::complete));
        SimulatedSource.position(result.join());
    }

    private void copy(String table, long count) throws InterruptedException {
        Transaction transaction =
                CompletableFuture.supplyAsync(bulkWriter::begin, bulkEnv).join();
        Semaphore room = new Semaphore(LOAD_BATCHES_AHEAD);
        for (long sent = 0; sent < count; sent += LOAD_BATCH_ROWS) {
            Operation load = new Operation.Load(sql.table(table), newRows());
            room.acquire();
            bulkEnv.execute(() -> transaction.execute(List.of(load), _ -> room.release()));
        }
        CompletableFuture<TransactionResult> result = new CompletableFuture<>();
        bulkEnv.execute(() -> transaction.commit(List.of(), result::complete));
        SimulatedSource.position(result.join());
    }

    /** Rows of about 65 bytes, like Lumen's shipments. */
    private RowBatch newRows() {
        RowBatch.Builder batch = RowBatch.builder();
        RowBuilder row = new RowBuilder();
        for (int i = 0; i < LOAD_BATCH_ROWS; i++) {
            long id = nextId++;
            row.clear().addWord(id).addWord(id / 2).addText("region " + id % 24).addText("in_transit");
            row.addWord(id % 2000).addWord(id * 31);
            batch.add(1, row.addWord(EPOCH_MICROS + id).addWord(EPOCH_MICROS).addWord(EPOCH_MICROS - id));
        }
        return batch.build();
    }

    /** Reads the big table once for each group, in key ranges, on a loop for each group. */
    private void fill() {
        long position = CompletableFuture.supplyAsync(() -> head, env).join();
        List<Selection.TableColumns> columns =
                List.of(new Selection.TableColumns(sql.table("big").id(), new int[] {0, 1, 2, 3, 7}));
        List<Counter> counters = new ArrayList<>();
        for (int group = 0; group < FILL_GROUPS; group++) {
            Env loop = env.fork("reader");
            for (int range = 0; range < FILL_RANGES; range++) {
                Selection selection = new Selection(columns, new KeyRange(range, FILL_RANGES));
                Counter counter = new Counter();
                counters.add(counter);
                loop.execute(() -> SourceReader.connect(loop, SourceProcesses.NAME)
                        .open(selection)
                        .snapshot(position, counter));
            }
        }
        long read = counters.stream().mapToLong(counter -> counter.total.join()).sum();
        Check.that(read == FILL_GROUPS * nextId, "read %d rows of %d", read, FILL_GROUPS * nextId);
    }

    /** Kills each voter in turn, so one of the three is the primary's death. */
    private void failOver() throws IOException, InterruptedException {
        for (String voter : nodes.config().sourceVoters(SourceProcesses.NAME)) {
            measure("kill " + voter, () -> {
                nodes.kill(voter);
                Thread.sleep(3000);
            });
            nodes.start(voter);
            measure("  it returns", () -> Thread.sleep(12_000));
        }
    }

    private static final class Counter implements SourceReader.Sink<SourceReader.TableRows> {
        final CompletableFuture<Long> total = new CompletableFuture<>();
        private long count;

        @Override
        public void onChunk(SourceReader.TableRows chunk) {
            count += chunk.rows().size();
        }

        @Override
        public void onComplete() {
            total.complete(count);
        }

        @Override
        public void onNotKept() {
            total.completeExceptionally(new IllegalStateException("the position is not kept"));
        }
    }
}
