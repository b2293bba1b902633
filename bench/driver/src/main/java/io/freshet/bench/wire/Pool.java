package io.freshet.bench.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs jobs in order of arrival on a fixed number of connections. A lost connection moves to the next server. */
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

    public static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final List<Endpoint> servers;
    private final Consumer<Throwable> onBroken;
    private final Deque<Member> idle = new ArrayDeque<>();
    private final Deque<Job> backlog = new ArrayDeque<>();
    private volatile boolean hasRoom;

    public Pool(EventLoop loop, List<Endpoint> servers, int size, Consumer<Throwable> onBroken) {
        this.loop = loop;
        this.servers = servers;
        this.onBroken = onBroken;
        for (int i = 0; i < size; i++) {
            int server = i;
            loop.execute(() -> new Member(server));
        }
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

    private final class Member implements PgConnection.Listener {
        private final int server;
        private final PgConnection connection;
        private @Nullable Job job;

        Member(int server) {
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
            }
        }

        @Override
        public void ready(@Nullable ServerError error) {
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
            idle.remove(this);
            hasRoom = !idle.isEmpty();
            if (job != null) {
                job.lost();
            }
            Loops.later(loop, RECONNECT_NANOS, () -> new Member(server + 1));
        }

        @Override
        public void broken(Throwable cause) {
            onBroken.accept(cause);
        }
    }
}
