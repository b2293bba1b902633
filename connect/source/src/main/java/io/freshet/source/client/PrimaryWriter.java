package io.freshet.source.client;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.client.LeaderWriter;
import io.freshet.consensus.client.Requester;
import io.freshet.consensus.client.WriteRequest;
import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.Stamp;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.Lives;
import io.freshet.source.Operation;
import io.freshet.source.Prepare;
import io.freshet.source.SourceWriter;
import io.freshet.source.Transaction;
import io.freshet.source.TransactionResult;
import io.freshet.source.wire.WriterProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs transactions over a {@link LeaderWriter}'s sessions with the primary. */
public final class PrimaryWriter implements SourceWriter {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** The source is told to let answered commits' receipts go whenever they have come to this much. */
    private static final long RECEIPT_BYTES = 1 << 20;

    private final Env env;
    final StatementSlots slots = new StatementSlots();
    private final LeaderWriter<WriterProtocol.Request, WriterProtocol.Reply> primary;
    private long nextNumber;
    private long receiptBytes;
    private long life = Lives.UNNAMED;

    public PrimaryWriter(Env env, String source, Consumer<Bookmark> witness) {
        this.env = env;
        this.primary = new LeaderWriter<>(
                env,
                env.config().sourceVoters(source),
                WriterProtocol.PROTOCOL,
                "the primary of source \"" + source + "\"",
                PATIENCE,
                slots::clear);
        primary.setWitness((reign, index, told) -> {
            life = told;
            witness.accept(new Bookmark(reign, index));
        });
    }

    @Override
    public long life() {
        return life;
    }

    @Override
    public Transaction begin() {
        return new RemoteTransaction(this, new History(env));
    }

    @Override
    public Consumer<SqlError> commitInOrder(
            List<List<Operation.Change>> transactions,
            @Nullable Requester client,
            Prepare wish,
            Consumer<List<TransactionResult>> callback) {
        Pipeline pipeline = new Pipeline(this, transactions, wish, callback);
        pipeline.askedBy(client);
        primary.send(pipeline);
        return reason -> primary.cancel(pipeline, reason);
    }

    @Override
    public void decide(TransactionId transaction, boolean bars, Duration timeout, Consumer<Optional<Fate>> callback) {
        primary.send(new Question(transaction, bars, timeout, callback));
    }

    @Override
    public void tie(TransactionId transaction) {
        primary.tell(new WriterProtocol.Tied(transaction));
    }

    @Override
    public void notePause(long sinceNanos) {
        primary.notePause(sinceNanos);
    }

    @Override
    public int unanswered() {
        return primary.unanswered();
    }

    @Override
    public void close() {
        primary.close();
    }

    /** A commit frees only the receipts below the oldest open request, which one long statement can be for hours. */
    void noteReceipt(long bytes) {
        receiptBytes += bytes;
        if (receiptBytes >= RECEIPT_BYTES) {
            receiptBytes = 0;
            primary.tell(new WriterProtocol.Answered(primary.nextId(), primary.unansweredIds()));
        }
    }

    /** What a request says of this wish. */
    static @Nullable Prepare toSend(Prepare wish) {
        return wish == Prepare.DEFAULT ? null : wish;
    }

    long newNumber() {
        return nextNumber++;
    }

    /** Runs the task on the loop, unless the writer is closed first. */
    void later(Runnable task) {
        env.execute(() -> {
            if (!primary.isClosed()) {
                task.run();
            }
        });
    }

    void schedule(Duration delay, Runnable task) {
        env.schedule(delay, () -> later(task));
    }

    void tellLocking(long transaction, boolean still) {
        primary.tell(new WriterProtocol.Locking(transaction, still));
    }

    Exchange send(RemoteTransaction transaction, long firstStep, List<Recorded> steps, WriterProtocol.Then then) {
        return send(new Exchange(transaction, this, firstStep, steps.size(), () -> slots.encode(steps), then));
    }

    /** Sends steps that have been answered before, and that more will follow. */
    Exchange sendAgain(RemoteTransaction transaction, long firstStep, List<WriterProtocol.Step> steps) {
        return send(new Exchange(transaction, this, firstStep, steps.size(), () -> steps, WriterProtocol.Then.KEEP));
    }

    private Exchange send(Exchange exchange) {
        primary.send(exchange);
        return exchange;
    }

    void cancel(Exchange exchange, SqlError reason) {
        primary.cancel(exchange, reason);
    }

    /** Neither sends the request again nor passes on its answer. */
    void withdraw(Exchange exchange) {
        primary.drop(exchange);
    }

    /** Tells the primary to drop a transaction. Without a session there is nothing to drop. */
    void forget(long transaction) {
        primary.tell(new WriterProtocol.Forget(transaction));
    }

    private final class Question extends WriteRequest<WriterProtocol.Request, WriterProtocol.Reply> {
        private final TransactionId transaction;
        private final boolean bars;
        private final Consumer<Optional<Fate>> callback;
        private final Timer timer;

        Question(TransactionId transaction, boolean bars, Duration timeout, Consumer<Optional<Fate>> callback) {
            this.transaction = transaction;
            this.bars = bars;
            this.callback = callback;
            this.timer = env.schedule(
                    timeout, () -> primary.cancel(this, new SqlError(SqlState.CANNOT_CONNECT_NOW, "no answer")));
        }

        @Override
        protected boolean commits() {
            return false;
        }

        @Override
        protected WriterProtocol.Request message(Stamp stamp) {
            return new WriterProtocol.Decide(stamp.id(), transaction, bars);
        }

        @Override
        protected void onReply(WriterProtocol.Reply reply) {
            timer.cancel();
            callback.accept(Optional.of(((WriterProtocol.Decided) reply).fate()));
        }

        @Override
        protected void onFailure(SqlError error) {
            callback.accept(Optional.empty());
        }
    }
}
