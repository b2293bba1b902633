package io.freshet.bench.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs jobs in order of arrival on some connections. A lost connection moves to the next server. */
public final class Pool {
    /** One request. Once sent, it ends in exactly one call of {@link #answered} or {@link #lost}. */
    public interface Job {
        /** Returns false if the job is no longer wanted, and has sent nothing. */
        boolean send(PgConnection connection);

        /** What the connection hears from now on is this job's answer. */
        default void isNext(PgConnection connection) {}

        default void dataRow(ByteBuf message) {}

        default void commandComplete(String tag) {}

        void answered(PgConnection connection, @Nullable ServerError error);

        /** The connection broke before the answer came. */
        void lost();
    }

    /**
     * How many connections it has.
     *
     * @param mostSize it grows up to this while jobs have to wait
     * @param timeout a connection whose job has had no answer for this long is given up
     * @param pipeline how many jobs a connection sends at once. Fewer wait for more, but only briefly.
     */
    public record Limits(int size, int mostSize, @Nullable Duration timeout, int pipeline) {
        public Limits(int size, int mostSize, @Nullable Duration timeout) {
            this(size, mostSize, timeout, 1);
        }

        public Limits inPipelinesOf(int jobs) {
            return new Limits(size, mostSize, timeout, jobs);
        }
    }

    private static final long LINGER_NANOS = Duration.ofMillis(5).toNanos();

    private static final long REVIEW_NANOS = Duration.ofMillis(100).toNanos();

    /** At each review it grows by no more than one part in this many, since logins are work for a server that is already slow. */
    private static final int GROWTH = 10;

    private final EventLoop loop;
    private final List<Endpoint> servers;
    private final Consumer<Throwable> onBroken;
    private final Deque<Member> idle = new ArrayDeque<>();
    private final Deque<Job> backlog = new ArrayDeque<>();
    private final Set<Member> members = new HashSet<>();
    private final Limits limits;
    private int size;
    private boolean isLingering;

    /** When a connection last took jobs, if it takes several. */
    private long takenAt = System.nanoTime();

    private volatile boolean hasRoom;

    public Pool(EventLoop loop, List<Endpoint> servers, Limits limits, Consumer<Throwable> onBroken) {
        this.loop = loop;
        this.servers = servers;
        this.limits = limits;
        this.onBroken = onBroken;
        loop.execute(() -> {
            grow(limits.size);
            if (limits.mostSize > limits.size || limits.timeout != null) {
                Loops.later(loop, REVIEW_NANOS, this::review);
            }
        });
    }

    public void submit(Job job) {
        backlog.add(job);
        dispatch(limits.pipeline);
    }

    /** Gives jobs to idle connections for as long as at least so many wait. */
    private void dispatch(int least) {
        while (backlog.size() >= least && !idle.isEmpty()) {
            idle.removeLast().takeJobs();
        }
        hasRoom = !idle.isEmpty();
        if (hasRoom && !backlog.isEmpty() && !isLingering) {
            isLingering = true;
            linger(LINGER_NANOS);
        }
    }

    private void linger(long nanos) {
        Loops.later(loop, nanos, () -> {
            long left = takenAt + LINGER_NANOS - System.nanoTime();
            if (left > 0 && !backlog.isEmpty()) {
                linger(left);
            } else {
                isLingering = false;
                dispatch(1);
            }
        });
    }

    /** Whether a connection was idle just now. Any thread may ask. */
    public boolean hasRoom() {
        return hasRoom;
    }

    /** How many jobs are waiting for a connection. */
    public int backlog() {
        return backlog.size();
    }

    private void grow(int more) {
        for (int i = 0; i < more; i++) {
            int server = size++;
            loop.execute(() -> members.add(new Member(server, new Backoff())));
        }
    }

    private void review() {
        if (!backlog.isEmpty()
                && members.stream().filter(member -> !member.jobs.isEmpty()).count() == size) {
            grow(Math.min(Math.min(backlog.size(), Math.ceilDiv(size, GROWTH)), limits.mostSize - size));
        }
        if (limits.timeout != null) {
            long sentBefore = System.nanoTime() - limits.timeout.toNanos();
            members.stream()
                    .filter(member -> !member.jobs.isEmpty() && member.sentAt - sentBefore < 0)
                    .forEach(member -> member.connection.close());
        }
        Loops.later(loop, REVIEW_NANOS, this::review);
    }

    private final class Member implements PgConnection.Listener {
        private final int server;
        private final PgConnection connection;
        private final Backoff backoff;
        private final Deque<Job> jobs = new ArrayDeque<>(limits.pipeline);
        private long sentAt;

        Member(int server, Backoff backoff) {
            this.backoff = backoff;
            this.server = server % servers.size();
            this.connection = PgConnection.open(loop, servers.get(this.server), this);
        }

        void takeJobs() {
            connection.gather();
            while (jobs.size() < limits.pipeline && !backlog.isEmpty() && !connection.isPreparing()) {
                Job job = backlog.remove();
                if (job.send(connection)) {
                    jobs.add(job);
                }
            }
            connection.sendGathered();
            if (jobs.isEmpty()) {
                idle.addLast(this);
                return;
            }
            jobs.getFirst().isNext(connection);
            if (limits.timeout != null || limits.pipeline > 1) {
                sentAt = System.nanoTime();
                takenAt = sentAt;
            }
        }

        @Override
        public void ready(@Nullable ServerError error) {
            backoff.reset();
            Job finished = jobs.poll();
            if (finished != null) {
                finished.answered(connection, error);
            }
            if (jobs.isEmpty()) {
                idle.addLast(this);
                dispatch(limits.pipeline);
            } else {
                jobs.getFirst().isNext(connection);
            }
        }

        @Override
        public void dataRow(ByteBuf message) {
            if (!jobs.isEmpty()) {
                jobs.getFirst().dataRow(message);
            }
        }

        @Override
        public void commandComplete(String tag) {
            if (!jobs.isEmpty()) {
                jobs.getFirst().commandComplete(tag);
            }
        }

        @Override
        public void closed() {
            members.remove(this);
            idle.remove(this);
            hasRoom = !idle.isEmpty();
            jobs.forEach(Job::lost);
            Loops.later(loop, backoff.nextNanos(), () -> members.add(new Member(server + 1, backoff)));
        }

        @Override
        public void broken(Throwable cause) {
            onBroken.accept(cause);
        }
    }
}
