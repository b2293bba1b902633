package io.freshet.postgres.feed;

import io.freshet.connect.api.SourceStatus;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.decode.TableCopier;
import io.freshet.postgres.server.Slot;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a feeder is doing.
 *
 * @param activity why it is not streaming
 * @param copier that of the snapshot in progress, or of tables that are being copied beside the stream
 */
record Progress(
        SourceStatus.State state,
        @Nullable String activity,
        SourceDef.@Nullable Server server,
        @Nullable TableCopier copier) {
    static final Progress STARTING = stalled(Stall.waiting("capture is starting"));

    static Progress stalled(Stall stall) {
        return new Progress(
                stall.needsOperator() ? SourceStatus.State.STOPPED : SourceStatus.State.WAITING,
                stall.getMessage(),
                null,
                null);
    }

    static Progress snapshotting(SourceDef.Server server, String activity, @Nullable TableCopier copier) {
        return new Progress(SourceStatus.State.SNAPSHOTTING, activity, server, copier);
    }

    static Progress streaming(SourceDef.Server server, @Nullable TableCopier copier) {
        return new Progress(SourceStatus.State.STREAMING, null, server, copier);
    }

    SourceStatus toStatus(Survey survey, List<Sighting> latest, List<String> leftOut) {
        Sighting primary = survey.primary();
        return new SourceStatus(
                state,
                copier == null || activity == null
                        ? activity
                        : activity + " is " + copier.percent() + "% done, at " + copier.rows() + " rows",
                primary == null
                        ? null
                        : new SourceStatus.Primary(
                                primary.server(),
                                primary.timeline(),
                                primary.position(),
                                primary.hasHold(),
                                survey.answering().contains(primary)),
                server == null ? null : server.toString(),
                latest.stream()
                        .filter(seen -> seen.server().equals(server))
                        .mapToLong(Sighting::position)
                        .max()
                        .orElse(0),
                latest.stream()
                        .map(Sighting::slot)
                        .filter(Objects::nonNull)
                        .mapToLong(Slot.State::keptBytes)
                        .max()
                        .orElse(0),
                copier == null ? 0 : copier.rows(),
                copier == null ? 0 : copier.percent(),
                leftOut);
    }
}
