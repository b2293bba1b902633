package io.freshet.bench.drive;

import io.freshet.bench.data.Column;
import io.freshet.bench.data.Format;
import io.freshet.bench.traffic.Change;
import io.freshet.bench.traffic.Commit;
import io.freshet.servers.MysqlClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Sessions with a MySQL primary, each on a thread of its own, that send commits in their order of arrival. */
final class MysqlWriters implements AutoCloseable {
    private static final Pattern PARAMETER = Pattern.compile("\\$(\\d+)");

    /** Its methods are called on a session's thread. */
    interface Job {
        Commit commit();

        /** Returns false if it is no longer wanted. */
        boolean begin();

        void savedAs(long id);
    }

    private final Run run;
    private final BlockingQueue<Job> backlog = new LinkedBlockingQueue<>();
    private final List<Thread> threads = new ArrayList<>();

    MysqlWriters(Run run, MysqlPrimary primary, int sessions) {
        this.run = run;
        for (int i = 0; i < sessions; i++) {
            threads.add(Thread.ofPlatform()
                    .daemon()
                    .name("mysql-writer")
                    .start(run.supervisor().watched(() -> serve(primary))));
        }
    }

    void submit(Job job) {
        backlog.add(job);
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    private void serve(MysqlPrimary primary) {
        try (MysqlClient client = primary.connect()) {
            client.rows("SET session_track_gtids = OWN_GTID");
            while (true) {
                Job job = backlog.take();
                if (job.begin()) {
                    String sql = sqlOf(job.commit());
                    client.rows(sql);
                    if (client.lastGtid().isEmpty()) {
                        throw new BenchException(sql + " changed nothing");
                    }
                    job.savedAs(MysqlPrimary.numberIn(client.lastGtid()));
                }
            }
        } catch (SQLException e) {
            throw BenchException.of(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private String sqlOf(Commit commit) {
        return commit.changes().size() == 1
                ? sqlOf(commit.changes().getFirst())
                : commit.changes().stream().map(this::sqlOf).collect(Collectors.joining("; ", "BEGIN; ", "; COMMIT"));
    }

    private String sqlOf(Change change) {
        return PARAMETER.matcher(change.statement().sql()).replaceAll(parameter -> {
            Column column = change.statement().parameters().get(Integer.parseInt(parameter.group(1)) - 1);
            int value = change.row()[column.index()];
            StringBuilder text = new StringBuilder("'");
            if (value == Format.NULL) {
                return "NULL";
            }
            run.copy().append(column, value, text);
            return text.append('\'').toString();
        });
    }
}
