package io.freshet.flink.nexmark;

import io.freshet.flink.Jobs;
import io.freshet.flink.Tally;
import io.freshet.plan.TableDef;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.legacy.table.connector.source.SourceFunctionProvider;
import org.apache.flink.streaming.api.functions.source.legacy.RichParallelSourceFunction;
import org.apache.flink.table.api.Table;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DynamicTableSourceFactory;

/** Flink SQL, reading the connector {@code nexmark}. Its tables are append-only, and bids carry a watermark. */
public final class FlinkRun implements DynamicTableSourceFactory {
    /** Enough for Flink to work off the rows that it has taken, and to end its mini-batches. */
    private static final long SETTLING_MILLIS = 2500;

    // The feeds run in this process, and reach the driver through these.
    private static volatile Events events;
    private static volatile CountDownLatch warmedUp;
    private static volatile CountDownLatch released;

    static Run of(Query query, Events played, Map<String, String> settings, int parallelism) throws Exception {
        events = played;
        warmedUp = new CountDownLatch(parallelism * played.inputs().size());
        released = new CountDownLatch(1);
        Map<String, String> all = new HashMap<>(settings);
        all.put("parallelism.default", String.valueOf(parallelism));
        StreamTableEnvironment sql = Jobs.environment(all);
        sql.executeSql("CREATE DATABASE " + Query.SOURCE);
        played.inputs().forEach(input -> sql.executeSql(definition(input.table(), query)));
        Table rows = sql.sqlQuery(query.forFlink());
        String view = query.name() + "_" + System.nanoTime();
        System.gc();
        Future<?> job = rows.executeInsert(Jobs.sink(sql, view, rows))
                .getJobClient()
                .orElseThrow()
                .getJobExecutionResult();
        while (!warmedUp.await(1, TimeUnit.SECONDS)) {
            if (job.isDone()) {
                job.get();
            }
        }
        Thread.sleep(SETTLING_MILLIS);
        Run.Mark start = Run.Mark.now();
        released.countDown();
        job.get();
        Run run = Run.between(start, Run.Mark.now(), Tally.checksum(view));
        Thread.sleep(SETTLING_MILLIS); // The job's cluster is still shutting down.
        return run;
    }

    /** Only a query with windows pays for watermarks. */
    private static String definition(TableDef table, Query query) {
        String columns = table.columns().stream()
                .map(column ->
                        column.name() + " " + Query.flinkType(column.type()).asSerializableString())
                .collect(Collectors.joining(", "));
        String watermark = query.forFlink().contains("DESCRIPTOR")
                ? ", WATERMARK FOR date_time AS date_time - INTERVAL '4' SECOND"
                : "";
        return "CREATE TABLE " + table.qualifiedName() + " (" + columns + watermark
                + ") WITH ('connector' = 'nexmark')";
    }

    @Override
    public String factoryIdentifier() {
        return "nexmark";
    }

    @Override
    public Set<ConfigOption<?>> requiredOptions() {
        return Set.of();
    }

    @Override
    public Set<ConfigOption<?>> optionalOptions() {
        return Set.of();
    }

    @Override
    public DynamicTableSource createDynamicTableSource(Context context) {
        return new Input(context.getObjectIdentifier().getObjectName());
    }

    private record Input(String table) implements ScanTableSource {
        @Override
        public ChangelogMode getChangelogMode() {
            return ChangelogMode.insertOnly();
        }

        @Override
        public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
            return SourceFunctionProvider.of(new Feed(table), false);
        }

        @Override
        public DynamicTableSource copy() {
            return this;
        }

        @Override
        public String asSummaryString() {
            return table;
        }
    }

    private static final class Feed extends RichParallelSourceFunction<RowData> {
        private static final long serialVersionUID = 1;

        private final String table;

        Feed(String table) {
            this.table = table;
        }

        @Override
        public void run(SourceContext<RowData> out) throws InterruptedException {
            TaskInfo task = getRuntimeContext().getTaskInfo();
            for (int step = 0; step < events.steps(); step++) {
                if (step == events.warmUpSteps()) {
                    warmedUp.countDown();
                    released.await();
                }
                synchronized (out.getCheckpointLock()) {
                    events.rows(step, table, task.getIndexOfThisSubtask(), task.getNumberOfParallelSubtasks())
                            .forEach(out::collect);
                }
            }
        }

        @Override
        public void cancel() {}
    }
}
