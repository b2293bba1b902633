package io.freshet.source.client;

import io.freshet.source.TransactionResult;
import io.freshet.source.wire.WriterProtocol;
import java.util.ArrayList;
import java.util.List;

/** One request of a transaction, from when it is made until it is answered, over any number of sessions. */
final class Exchange {
    final long id;
    final RemoteTransaction transaction;
    final long firstStep;
    final List<Recorded> steps;
    final WriterProtocol.Then then;
    int ticksWithoutPrimary;
    private final List<WriterProtocol.Rows> earlyRows = new ArrayList<>(0);
    private boolean sent;

    Exchange(long id, RemoteTransaction transaction, long firstStep, List<Recorded> steps, WriterProtocol.Then then) {
        this.id = id;
        this.transaction = transaction;
        this.firstStep = firstStep;
        this.steps = steps;
        this.then = then;
    }

    boolean mayHaveCommitted() {
        return sent && then == WriterProtocol.Then.COMMIT && transaction.hasWrites();
    }

    void onSent() {
        sent = true;
        earlyRows.clear();
    }

    void add(WriterProtocol.Rows rows) {
        earlyRows.add(rows);
    }

    /** The effects, with the rows that came ahead of them. */
    List<TransactionResult.Effect> withRows(List<TransactionResult.Effect> effects) {
        if (earlyRows.isEmpty()) {
            return effects;
        }
        List<TransactionResult.Effect> whole = effects.stream()
                .map(effect -> new TransactionResult.Effect(effect.count(), new ArrayList<>()))
                .toList();
        earlyRows.forEach(rows -> whole.get(rows.effect()).rows().add(rows.rows()));
        return whole;
    }
}
