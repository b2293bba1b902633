package io.freshet.bench.drive;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.verify.Bag;
import io.freshet.bench.verify.Filter;
import io.freshet.bench.verify.Sample;
import io.freshet.bench.wire.Loops;
import io.freshet.bench.wire.PgConnection;
import io.freshet.bench.wire.Pool;
import io.freshet.bench.wire.ServerError;
import io.freshet.core.Frontier;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The dispatchers' SELECTs, each with the filter of a random desk, through one pool of connections. */
final class Readers implements Pacer.Load {
    /** Each dispatcher reads once in five seconds. */
    private static final double READS_PER_DESK = 0.2;

    private static final int MOST_GROWTH = 3;
    private static final int MAX_BACKLOG = 100_000;
    private static final long RETRY_NANOS = 10 * Clock.MILLISECOND;

    private final Run run;
    private final EventLoop loop;
    private final List<Desk> desks;
    private final SplittableRandom random;
    private final Pool pool;
    private final long sampleInterval;
    private long nextSample;

    Readers(
            Run run,
            Gateways gateways,
            EventLoop loop,
            List<Desk> desks,
            SplittableRandom random,
            long sampleInterval) {
        this.run = run;
        this.loop = loop;
        this.desks = desks;
        this.random = random;
        this.sampleInterval = sampleInterval;
        int size = Math.max(32, desks.size() / 50);
        this.pool = new Pool(
                loop, gateways.shared(), gateways.limits(run.copy(), size, MOST_GROWTH * size), run.supervisor()::fail);
    }

    @Override
    public double perSecond() {
        return desks.size() * READS_PER_DESK;
    }

    @Override
    public boolean isFull() {
        return pool.backlog() > MAX_BACKLOG;
    }

    @Override
    public boolean send(long due) {
        boolean isSampled = due >= nextSample && run.takesSamplesAt(due);
        if (isSampled) {
            nextSample = due + sampleInterval;
        }
        pool.submit(new Read(desks.get(random.nextInt(desks.size())), due, isSampled ? new Bag() : null));
        return true;
    }

    private final class Read implements Pool.Job {
        private final Desk desk;
        private final long due;
        private final @Nullable Bag rows;

        Read(Desk desk, long due, @Nullable Bag rows) {
            this.desk = desk;
            this.due = due;
            this.rows = rows;
        }

        @Override
        public boolean send(PgConnection connection) {
            Filter filter = desk.filter();
            if (filter == null) {
                connection.execute("SELECT * FROM " + desk.view(), 0, _ -> null);
            } else {
                connection.execute(
                        "SELECT * FROM " + desk.view() + " WHERE " + filter.column() + " = $1", 1, _ -> filter.value());
            }
            connection.sync();
            return true;
        }

        @Override
        public void dataRow(ByteBuf message) {
            if (desk.mustStayEmpty()) {
                run.findings().phantom(desk.view(), PgConnection.rowText(message));
            } else if (rows != null) {
                rows.add(PgConnection.rowText(message), 1);
            }
        }

        @Override
        public void answered(PgConnection connection, @Nullable ServerError error) {
            if (error == null) {
                run.meters().reads().finished(due, Clock.now());
                if (rows != null) {
                    Frontier frontier = Frontier.parse(connection.parameter("freshet.frontier"))
                            .withoutLabels();
                    run.findings().sample(new Sample(Sample.Origin.READ, desk.view(), desk.filter(), frontier, rows));
                }
            } else if (error.isTransient()) {
                lost();
            } else if (!run.viewsMayChange()) {
                run.supervisor().fail("a read of " + desk.view() + " failed: " + error);
            }
        }

        @Override
        public void lost() {
            if (rows != null) {
                rows.clear();
            }
            Loops.later(loop, RETRY_NANOS, () -> pool.submit(this));
        }
    }
}
