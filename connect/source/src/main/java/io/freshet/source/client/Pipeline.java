package io.freshet.source.client;

import io.freshet.consensus.client.WriteRequest;
import io.freshet.consensus.write.Stamp;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.source.Operation;
import io.freshet.source.Prepare;
import io.freshet.source.TransactionResult;
import io.freshet.source.TransactionResult.Effect;
import io.freshet.source.log.Receipt;
import io.freshet.source.wire.WriterProtocol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whole transactions as one request, which is sent again, taken back and answered as one. So none can overtake another. */
final class Pipeline extends WriteRequest<WriterProtocol.Request, WriterProtocol.Reply> {
    private final PrimaryWriter writer;
    private final long number;
    private final List<List<Operation.Change>> transactions;
    private final @Nullable Prepare prepare;
    private final Consumer<List<TransactionResult>> callback;

    Pipeline(
            PrimaryWriter writer,
            List<List<Operation.Change>> transactions,
            Prepare wish,
            Consumer<List<TransactionResult>> callback) {
        this.writer = writer;
        this.number = writer.newNumber();
        this.transactions = transactions;
        this.prepare = PrimaryWriter.toSend(wish);
        this.callback = callback;
    }

    @Override
    protected boolean commits() {
        return true;
    }

    @Override
    protected WriterProtocol.Request message(Stamp stamp) {
        boolean onlyAsks = stamp.attempt() == Stamp.Attempt.INQUIRY;
        List<WriterProtocol.Step> first = onlyAsks ? List.of() : encode(transactions.getFirst());
        List<WriterProtocol.Follower> followers = null;
        if (!onlyAsks && transactions.size() > 1) {
            followers = new ArrayList<>(transactions.size() - 1);
            for (int i = 1; i < transactions.size(); i++) {
                followers.add(new WriterProtocol.Follower(encode(transactions.get(i))));
            }
        }
        return new WriterProtocol.Run(
                stamp, number, 0, first, WriterProtocol.Then.COMMIT, null, 0, false, prepare, followers);
    }

    private List<WriterProtocol.Step> encode(List<Operation.Change> changes) {
        List<Recorded> steps = new ArrayList<>(changes.size());
        for (Operation.Change change : changes) {
            steps.add(writer.slots.record(change, Recorded.last(steps)));
        }
        return writer.slots.encode(steps);
    }

    @Override
    protected void onReply(WriterProtocol.Reply reply) {
        switch (reply) {
            case WriterProtocol.Done done -> {
                writer.noteReceipt(Receipt.byteSize(done.effects()));
                callback.accept(resultsOf(done));
            }
            case WriterProtocol.Failed failed -> fail(failed.effects(), failed.error());
            case WriterProtocol.Rows _,
                    WriterProtocol.Lost _,
                    WriterProtocol.NotCommitted _,
                    WriterProtocol.Decided _ ->
                throw new IllegalStateException("a pipeline was answered with " + reply);
        }
    }

    @Override
    protected void onFailure(SqlError error) {
        writer.forget(number);
        fail(List.of(), error);
    }

    private List<TransactionResult> resultsOf(WriterProtocol.Done done) {
        long[] positions = done.positions();
        if (positions == null) {
            return List.of(new TransactionResult.Done(done.effects(), done.position()));
        }
        List<TransactionResult> results = new ArrayList<>(positions.length);
        for (int i = 0, used = 0; i < positions.length; i++) {
            int end = used + transactions.get(i).size();
            results.add(new TransactionResult.Done(done.effects().subList(used, end), positions[i]));
            used = end;
        }
        return results;
    }

    private void fail(List<Effect> effects, SqlError error) {
        callback.accept(
                error.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN
                        ? Collections.nCopies(transactions.size(), new TransactionResult.Failed(List.of(), error))
                        : List.of(new TransactionResult.Failed(effects, error)));
    }
}
