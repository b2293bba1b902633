package io.freshet.bench.drive;

import io.freshet.bench.data.Source;
import io.freshet.bench.data.Table;
import io.freshet.bench.data.Workload;
import io.freshet.bench.measure.Acks;
import io.freshet.bench.verify.History;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Frontier;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The databases that stand behind a workload's sources. */
public final class Primaries implements AutoCloseable {
    /** To one primary, where each is a process or a thread. */
    static final int MOST_CONNECTIONS = 256;

    private static final Duration MARK_PERIOD = Duration.ofMillis(2);

    private final Map<Source, Primary> all;
    private final List<Thread> markers = new ArrayList<>();

    public Primaries(Map<Source, Primary> all) {
        this.all = new TreeMap<>(all);
    }

    public boolean withHold() {
        return all.values().stream().anyMatch(each -> each instanceof PostgresPrimary postgres && postgres.withHold());
    }

    public List<String> inMysql() {
        return all.keySet().stream()
                .filter(source -> of(source) instanceof MysqlPrimary)
                .map(Source::sqlName)
                .toList();
    }

    /** Reads each primary's log as it grows, until closed. */
    public void startMarking(Run run) {
        all.forEach((source, primary) -> markers.add(Thread.ofPlatform()
                .daemon()
                .name("marks")
                .start(run.supervisor().watched(() -> mark(primary, run.acks(source))))));
    }

    /** Puts each commit's position in the history, in place of its transaction's id. */
    public void findPositions(Run run, History history, Workload workload) {
        Parallel.map(workload.sources(), all.size(), (_, source) -> {
            Primary.Commits commits = of(source).commits();
            if (commits.count() != run.acks(source).highest()) {
                run.findings()
                        .wrong(source.sqlName() + " logged " + commits.count() + " commits and acknowledged "
                                + run.acks(source).highest());
            }
            for (Table table : workload.tables()) {
                if (table.source() == source) {
                    history.renumber(table, commits.positions());
                }
            }
            return true;
        });
    }

    @Override
    public void close() {
        markers.forEach(Thread::interrupt);
    }

    Primary of(Source source) {
        return Objects.requireNonNull(all.get(source));
    }

    void createTables(Workload workload) throws SQLException {
        for (Source source : all.keySet()) {
            of(source)
                    .createTables(workload.createTables().stream()
                            .filter(table -> table.contains("TABLE " + source.sqlName() + "."))
                            .toList());
        }
    }

    /** Makes sources of the loaded databases, and gives their positions. */
    Frontier follow(Endpoint gateway) {
        return Parallel.map(
                        List.copyOf(all.keySet()),
                        all.size(),
                        (_, source) -> Frontier.of(source.sqlName(), of(source).follow(gateway)))
                .stream()
                .reduce(Frontier.EMPTY, Frontier::join);
    }

    private static void mark(Primary primary, Acks acks) {
        try {
            primary.mark(acks, MARK_PERIOD);
        } catch (SQLException e) {
            throw BenchException.of(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
