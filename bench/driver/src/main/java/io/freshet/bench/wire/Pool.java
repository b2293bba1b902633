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
     */
    public record Limits(int size, int mostSize, @Nullable Duration timeout) {}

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
        Member member = idle.pollLast();
        hasRoom = !idle.isEmpty();
        if (member != null) {
            member.takeNextJob();
        }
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
                && members.stream().filter(member -> member.job != null).count() == size) {
            grow(Math.min(Math.min(backlog.size(), Math.ceilDiv(size, GROWTH)), limits.mostSize - size));
        }
        if (limits.timeout != null) {
            long sentBefore = System.nanoTime() - limits.timeout.toNanos();
            members.stream()
                    .filter(member -> member.job != null && member.sentAt - sentBefore < 0)
                    .forEach(member -> member.connection.close());
        }
        Loops.later(loop, REVIEW_NANOS, this::review);
    }

    private final class Member implements PgConnection.Listener {
        private final int server;
        private final PgConnection connection;
        private final Backoff backoff;
        private @Nullable Job job;
        private long sentAt;

        Member(int server, Backoff backoff) {
            this.backoff = backoff;
            this.server = server % servers.size();
            this.connection = PgConnection.open(loop, servers.get(this.server), this);
        }

        void takeNextJob() {
            do {
                job = backlog.poll();
            } while (job != null && !job.send(connection));
            if (job == null) {
                idle.addLast(this);
                hasRoom = true;
            } else if (limits.timeout != null) {
                sentAt = System.nanoTime();
            }
        }

        @Override
        public void ready(@Nullable ServerError error) {
            backoff.reset();
            Job finished = job;
            job = null;
            if (finished != null) {
                finished.answered(connection, error);
            }
            takeNextJob();
        }

        @Override
        public void dataRow(ByteBuf message) {
            if (job != null) {
                job.dataRow(message);
            }
        }

        @Override
        public void commandComplete(String tag) {
            if (job != null) {
                job.commandComplete(tag);
            }
        }

        @Override
        public void closed() {
            members.remove(this);
            idle.remove(this);
            hasRoom = !idle.isEmpty();
            if (job != null) {
                job.lost();
            }
            Loops.later(loop, backoff.nextNanos(), () -> members.add(new Member(server + 1, backoff)));
        }

        @Override
        public void broken(Throwable cause) {
            onBroken.accept(cause);
        }
    }
}
