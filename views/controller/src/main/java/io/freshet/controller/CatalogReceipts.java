package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Replacements;
import io.freshet.catalog.ViewDef;
import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.Fates;
import io.freshet.consensus.write.ReceiptBook;
import io.freshet.consensus.write.Stamp;
import io.freshet.consensus.write.TransactionId;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the controller's voters remember of clients' transactions: receipts, fates, and the series of ids given out. */
final class CatalogReceipts {
    private static final int MAX_REPLACEMENTS = 1024;

    /** Proof that a writer's request made this version of the catalog. */
    record Receipt(long writer, Stamp stamp, long version) {}

    /**
     * A client's request, as the log has it.
     *
     * @param awaited if it only replaces views, the requests that it leaves pending
     */
    record Request(long writer, Stamp stamp, @Nullable TransactionId known, List<Long> awaited) {
        static Request of(long writer, CatalogWrites.Change change, Catalog after) {
            boolean onlyReplaces = CatalogChange.onlyReplace(change.changes());
            List<Long> awaited = change.changes().stream()
                    .flatMap(each -> onlyReplaces && each instanceof CatalogChange.ReplaceView(ViewDef view)
                            ? Stream.of(view.id())
                            : Stream.empty())
                    .filter(after.replacements()::isPending)
                    .toList();
            return new Request(writer, change.stamp(), change.known(), awaited);
        }
    }

    /** Before format 4, {@code lastRequests} stood for {@code replacements}. */
    record Image(
            List<Receipt> receipts,
            Fates.Image fates,
            Map<Long, Long> lastRequests,
            long firstSeries,
            long nextSeries,
            @Nullable Map<Long, List<Long>> replacements,
            Fates.@Nullable Image unknown) {}

    private final ReceiptBook<Receipt> book = new ReceiptBook<>();
    private final Fates fates = new Fates();

    /** For a transaction that only replaces views, the requests that it left pending. It has committed only if they switch. */
    private final LinkedHashMap<Long, List<Long>> replacements = new LinkedHashMap<>();

    /** As barred, those that have left {@link #replacements} and are not known to have switched. {@link #fates} has them as committed. */
    private final Fates unknown = new Fates();

    private long firstSeries;
    private long nextSeries;

    /** The state that a checkpoint has saved. One from before there were receipts has none. */
    CatalogReceipts(@Nullable Image image) {
        if (image != null) {
            image.receipts().forEach(this::keep);
            fates.load(image.fates());
            image.lastRequests().forEach((transaction, request) -> replacements.put(transaction, List.of(request)));
            replacements.putAll(Objects.requireNonNullElse(image.replacements(), Map.of()));
            if (image.unknown() != null) {
                unknown.load(image.unknown());
            }
            firstSeries = image.firstSeries();
            nextSeries = image.nextSeries();
        }
    }

    /** What a request is answered with instead of being applied, or null if it is to be applied. */
    CatalogWrites.@Nullable Reply answerInstead(Request change) {
        long writer = change.writer();
        Stamp stamp = change.stamp();
        Receipt receipt = book.find(writer, stamp.id());
        if (receipt != null) {
            return new CatalogWrites.Changed(stamp.id(), receipt.version());
        }
        if (stamp.mayHaveReceipt() && !book.isComplete(writer)) {
            return new CatalogWrites.Refused(
                    stamp.id(),
                    new SqlError(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "it is no longer known whether the catalog was changed"));
        }
        if (stamp.attempt() == Stamp.Attempt.INQUIRY) {
            return new CatalogWrites.NotCommitted(stamp.id());
        }
        return change.known() != null && fates.isBarred(change.known())
                ? new CatalogWrites.Refused(stamp.id(), Fates.BARRED)
                : null;
    }

    void issue(Request change, Catalog after) {
        keep(new Receipt(change.writer(), change.stamp(), after.version()));
        if (change.known() == null) {
            return;
        }
        fates.commit(change.known());
        if (!change.awaited().isEmpty()) {
            replacements.put(change.known().value(), change.awaited());
            if (replacements.size() > MAX_REPLACEMENTS) {
                Map.Entry<Long, List<Long>> oldest = replacements.pollFirstEntry();
                if (fateOf(oldest.getValue(), after) != Fate.COMMITTED) {
                    unknown.bar(new TransactionId(oldest.getKey()));
                }
            }
        }
    }

    /** Bars the transaction unless it has been committed, and gives its fate. */
    Fate decide(TransactionId transaction, Catalog catalog) {
        if (transaction.series() >= nextSeries && nextSeries > 0) {
            return Fate.UNISSUED;
        }
        if (transaction.series() < firstSeries || nextSeries == 0) {
            return Fate.FORGOTTEN;
        }
        List<Long> requests = replacements.get(transaction.value());
        if (requests != null) {
            return fateOf(requests, catalog);
        }
        fates.bar(transaction);
        Fate fate = fates.of(transaction);
        return fate == Fate.COMMITTED && unknown.isBarred(transaction) ? Fate.FORGOTTEN : fate;
    }

    private static Fate fateOf(List<Long> requests, Catalog catalog) {
        if (requests.stream().anyMatch(catalog.replacements()::isPending)) {
            return Fate.UNDECIDED;
        }
        // Those that switch end last, and so are forgotten last.
        List<Replacements.Ending> endings = requests.stream()
                .flatMap(request -> catalog.replacements().ending(request).stream())
                .toList();
        if (endings.isEmpty()) {
            return Fate.FORGOTTEN;
        }
        return endings.stream().anyMatch(ending -> ending.error() == null) ? Fate.COMMITTED : Fate.ABORTED;
    }

    /** Gives the next series. The very first is {@code first}. */
    long newSeries(long first) {
        if (nextSeries == 0) {
            firstSeries = first;
            nextSeries = first;
        }
        return nextSeries++;
    }

    Image image() {
        return new Image(book.all(), fates.image(), Map.of(), firstSeries, nextSeries, replacements, unknown.image());
    }

    private void keep(Receipt receipt) {
        book.add(receipt.writer(), receipt.stamp().id(), receipt.stamp().answeredBelow(), receipt);
    }
}
