package io.freshet.source.voter;

import io.freshet.source.TransactionResult;
import io.freshet.source.log.Receipt;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The transactions of one pipeline that have been committed so far. */
final class PipedCommits {
    private final Submission request;
    private final List<TransactionResult.Effect> effects;
    private final LongArrayList positions;
    private @Nullable Receipt receipt;

    PipedCommits(Submission request) {
        this.request = request;
        this.effects = new ArrayList<>(1 + request.followers().size());
        this.positions = new LongArrayList(1 + request.followers().size());
    }

    void add(List<TransactionResult.Effect> ofTransaction, long position) {
        for (int i = 0; i < ofTransaction.size(); i++) {
            effects.add(ofTransaction.get(i));
        }
        positions.add(position);
        receipt = null;
    }

    /** One for all of them. */
    Receipt receipt() {
        if (receipt == null) {
            receipt = new Receipt(
                    request.session().writer(),
                    request.run().id(),
                    request.run().stamp().answeredBelow(),
                    List.copyOf(effects),
                    null,
                    null,
                    positions.toLongArray());
        }
        return receipt;
    }
}
