package io.freshet.source.client;

import io.freshet.consensus.client.WriteRequest;
import io.freshet.consensus.write.Stamp;
import io.freshet.core.SqlError;
import io.freshet.source.TransactionResult;
import io.freshet.source.log.Receipt;
import io.freshet.source.wire.WriterProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** One request of a transaction. */
final class Exchange extends WriteRequest<WriterProtocol.Request, WriterProtocol.Reply> {
    /** How many of the transaction's steps have run, once these have. */
    final long endStep;

    final WriterProtocol.Then then;

    private final long firstStep;
    private final Supplier<List<WriterProtocol.Step>> steps;
    private final RemoteTransaction transaction;
    private final PrimaryWriter writer;
    private final List<WriterProtocol.Rows> earlyRows = new ArrayList<>(0);

    /** @param steps encodes them for the session that is open then */
    Exchange(
            RemoteTransaction transaction,
            PrimaryWriter writer,
            long firstStep,
            int count,
            Supplier<List<WriterProtocol.Step>> steps,
            WriterProtocol.Then then) {
        this.transaction = transaction;
        this.writer = writer;
        this.firstStep = firstStep;
        this.endStep = firstStep + count;
        this.steps = steps;
        this.then = then;
    }

    @Override
    protected boolean commits() {
        return then == WriterProtocol.Then.COMMIT && transaction.hasWrites();
    }

    @Override
    protected WriterProtocol.Request message(Stamp stamp) {
        List<WriterProtocol.Step> encoded = List.of();
        if (stamp.attempt() != Stamp.Attempt.INQUIRY) {
            earlyRows.clear();
            encoded = steps.get();
        }
        return new WriterProtocol.Run(
                stamp,
                transaction.number(),
                firstStep,
                encoded,
                then,
                commits() ? transaction.id() : null,
                transaction.patienceNanos(),
                transaction.takesTurns(),
                transaction.prepare(),
                null);
    }

    @Override
    protected void onReply(WriterProtocol.Reply reply) {
        switch (reply) {
            case WriterProtocol.Rows rows -> earlyRows.add(rows);
            case WriterProtocol.Done done -> {
                if (commits()) {
                    writer.noteReceipt(Receipt.byteSize(done.effects()));
                }
                transaction.onDone(this, withRows(done.effects()), done);
            }
            case WriterProtocol.Failed failed -> transaction.onFailed(withRows(failed.effects()), failed.error());
            case WriterProtocol.Lost lost -> transaction.onLost(lost.error());
            case WriterProtocol.NotCommitted _, WriterProtocol.Decided _ ->
                throw new IllegalStateException("a run was answered with " + reply);
        }
    }

    @Override
    protected void onFailure(SqlError error) {
        transaction.onUnanswered(error);
    }

    /** The effects, with the rows that came ahead of them. */
    private List<TransactionResult.Effect> withRows(List<TransactionResult.Effect> effects) {
        if (earlyRows.isEmpty() || effects.isEmpty()) {
            return effects;
        }
        List<TransactionResult.Effect> whole = effects.stream()
                .map(effect -> new TransactionResult.Effect(effect.count(), new ArrayList<>()))
                .toList();
        earlyRows.forEach(rows -> whole.get(rows.effect()).rows().add(rows.rows()));
        return whole;
    }
}
