package io.freshet.source.client;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.SourceWriter;
import io.freshet.source.Transaction;
import io.freshet.source.wire.WriterProtocol;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Keeps a session with the primary, and sends every unanswered request again in the next one. The primary logs a receipt
 * with each commit, so a request that was already committed is answered rather than run twice.
 */
public final class PrimaryWriter implements SourceWriter {
    private static final Duration TICK = Duration.ofMillis(250);
    /** Ticks are counted rather than time, so that a pause of this process is not blamed on the source. */
    private static final int PATIENCE_TICKS = 40;

    private final Env env;
    private final String source;
    private final long writerId;
    private final LeaderLink<WriterProtocol.Request, WriterProtocol.Reply> link;
    private final Timer ticker;
    private final StatementSlots slots = new StatementSlots();
    /** In the order of their ids. */
    private final Long2ObjectLinkedOpenHashMap<Exchange> unanswered = new Long2ObjectLinkedOpenHashMap<>();

    private final Deque<Exchange> unsent = new ArrayDeque<>();
    private long sessions;
    private long nextId;
    private boolean closed;

    public PrimaryWriter(Env env, String source) {
        this.env = env;
        this.source = source;
        this.writerId = env.random().nextLong();
        this.link = new LeaderLink<>(env, env.config().sourceVoters(source), WriterProtocol.PROTOCOL, new Session());
        this.ticker = env.every(TICK, this::giveUpIfUnreachable);
    }

    @Override
    public Transaction begin() {
        return new RemoteTransaction(this);
    }

    @Override
    public void close() {
        closed = true;
        link.close();
        ticker.cancel();
        unanswered.clear();
        unsent.clear();
    }

    long newNumber() {
        return nextId++;
    }

    /** Runs the task on the loop, unless the writer is closed first. */
    void later(Runnable task) {
        env.execute(() -> {
            if (!closed) {
                task.run();
            }
        });
    }

    Exchange send(RemoteTransaction transaction, long firstStep, List<Recorded> steps, WriterProtocol.Then then) {
        Exchange exchange = new Exchange(nextId++, transaction, firstStep, steps, then);
        unanswered.put(exchange.id, exchange);
        unsent.add(exchange);
        sendWaiting();
        return exchange;
    }

    /** Neither sends the request again nor passes on its answer. */
    void withdraw(Exchange exchange) {
        unanswered.remove(exchange.id);
        unsent.remove(exchange);
    }

    /** Tells the primary to drop a transaction. Without a session there is nothing to drop. */
    void forget(long transaction) {
        link.send(new WriterProtocol.Forget(transaction));
    }

    private void sendWaiting() {
        while (!unsent.isEmpty() && link.isWritable()) {
            Exchange exchange = unsent.removeFirst();
            List<WriterProtocol.Step> steps = new ArrayList<>(exchange.steps.size());
            for (Recorded step : exchange.steps) {
                steps.add(slots.encode(step));
            }
            link.send(new WriterProtocol.Run(
                    exchange.id,
                    exchange.transaction.number(),
                    exchange.firstStep,
                    steps,
                    exchange.then,
                    unanswered.firstLongKey(),
                    exchange.mayHaveCommitted()));
            exchange.onSent();
        }
    }

    private void giveUpIfUnreachable() {
        if (link.isResponsive()) {
            return;
        }
        for (Exchange exchange : List.copyOf(unanswered.values())) {
            if (++exchange.ticksWithoutPrimary >= PATIENCE_TICKS && unanswered.containsKey(exchange.id)) {
                withdraw(exchange);
                forget(exchange.transaction.number());
                exchange.transaction.onFailed(List.of(), unreachable(exchange));
            }
        }
    }

    private SqlError unreachable(Exchange exchange) {
        return exchange.mayHaveCommitted()
                ? new SqlError(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "lost the primary of source \"" + source + "\": it is unknown whether the commit took effect")
                : new SqlError(
                        SqlState.CANNOT_CONNECT_NOW,
                        "no primary of source \"" + source + "\" can be reached",
                        "Nothing was committed. The source needs two of its three voters.");
    }

    private final class Session implements LeaderLink.Listener<WriterProtocol.Reply> {
        @Override
        public void onConnected(String leader) {
            link.send(new WriterProtocol.Hello(writerId, ++sessions));
            slots.clear();
            unsent.clear();
            unsent.addAll(unanswered.values());
            sendWaiting();
        }

        @Override
        public void onWritable() {
            sendWaiting();
        }

        @Override
        public void onMessage(WriterProtocol.Reply reply) {
            Exchange exchange =
                    reply instanceof WriterProtocol.Rows ? unanswered.get(reply.id()) : unanswered.remove(reply.id());
            if (exchange == null) {
                return;
            }
            switch (reply) {
                case WriterProtocol.Rows rows -> exchange.add(rows);
                case WriterProtocol.Done done ->
                    exchange.transaction.onDone(
                            exchange, exchange.withRows(done.effects()), done.position(), done.kept());
                case WriterProtocol.Failed failed ->
                    exchange.transaction.onFailed(exchange.withRows(failed.effects()), failed.error());
                case WriterProtocol.Lost lost -> exchange.transaction.onLost(lost.error());
            }
        }
    }
}
