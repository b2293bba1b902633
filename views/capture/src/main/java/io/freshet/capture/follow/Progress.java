package io.freshet.capture.follow;

import io.freshet.capture.log.Revision;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.Stall;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a source's leader is doing.
 *
 * @param activity why it is not streaming
 */
record Progress(
        SourceStatus.State state,
        @Nullable String activity,
        @Nullable Copier copier) {
    static Progress starting() {
        SourceStatus starting = SourceStatus.starting();
        return new Progress(starting.state(), starting.trouble(), null);
    }

    static Progress stalled(Stall stall) {
        return new Progress(
                stall.needsOperator() ? SourceStatus.State.STOPPED : SourceStatus.State.WAITING, stall.reason(), null);
    }

    static Progress awaitingSnapshot(Revision.Snapshot snapshot) {
        return new Progress(
                SourceStatus.State.SNAPSHOTTING,
                titleOf(snapshot) + " waits for the transactions that were running to end",
                null);
    }

    static Progress following(Revision.Snapshot snapshot, Copier copier) {
        return snapshot == Revision.Snapshot.NONE
                ? new Progress(SourceStatus.State.STREAMING, null, copier)
                : new Progress(SourceStatus.State.SNAPSHOTTING, titleOf(snapshot), copier);
    }

    SourceStatus toStatus(SourceStatus.Servers servers, List<String> failures) {
        CopySummary copies = copier == null ? CopySummary.NONE : copier.summary();
        boolean inVain = state == SourceStatus.State.STREAMING && servers.trouble() != null;
        return new SourceStatus(
                inVain ? SourceStatus.State.WAITING : state,
                inVain
                        ? servers.trouble()
                        : copier == null || activity == null
                                ? activity
                                : activity + " is " + copies.percent() + "% done, at " + copies.rows() + " rows",
                servers.primary(),
                servers.decoding(),
                servers.replayed(),
                servers.slotBytes(),
                copies.rows(),
                copies.percent(),
                Stream.of(servers.leftOut(), copies.troubles(), failures)
                        .flatMap(List::stream)
                        .toList(),
                servers.place());
    }

    private static String titleOf(Revision.Snapshot snapshot) {
        return snapshot == Revision.Snapshot.FIRST ? "the first snapshot" : "a new snapshot";
    }
}
