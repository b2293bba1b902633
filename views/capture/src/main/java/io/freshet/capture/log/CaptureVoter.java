package io.freshet.capture.log;

import io.freshet.catalog.SourceDef;
import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.Restore;
import io.freshet.consensus.StateMachine;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.wire.FeedProtocol;
import io.freshet.storage.SpillingMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A voter of one followed source's log. While it leads, it has a {@link Feeder}. */
public final class CaptureVoter implements StateMachine<Boolean> {
    private final Env env;
    private final CapturedTables tables;
    private final ReplicatedGroup<Boolean> group;
    private final BiFunction<SourceDef, Intake, Feeder> feeders;
    private SourceDef source;
    private @Nullable Intake intake;

    /** Joins the group. The loop must have files and protocols that no other source's voter shares. */
    public CaptureVoter(Env env, SourceDef source, BiFunction<SourceDef, Intake, Feeder> feeders) {
        this.env = env;
        this.source = source;
        this.feeders = feeders;
        this.group = ReplicatedGroup.start(env, this);
        this.tables = new CapturedTables(env, group.storage());
        group.serve(FeedProtocol.PROTOCOL, link -> intake().acceptReplica(link));
        group.serve(CaptureProtocol.served(), link -> intake().acceptClient(link));
    }

    public NodeStatus status() {
        return group.status(tables.standing().head());
    }

    /** About how much memory the rows take, or will once the snapshot in progress has replaced them. */
    public long rowBytes() {
        long bytes = 0;
        for (Table table : tables.database().tables()) {
            Overlay staged = tables.database().staged(table.id());
            bytes += Math.max(
                    table.byteSize(), staged == null ? 0 : staged.entries().byteSize());
        }
        return bytes;
    }

    /** Feeds by this definition, now and in later leaderships. */
    public void redefine(SourceDef latest) {
        source = latest;
        if (intake != null && intake.isLeading()) {
            intake.redefine(latest);
        } else {
            stopFeeding();
        }
    }

    /** Stops the feeder, even one that waits for the lead to come back. */
    public void stopFeeding() {
        if (intake != null) {
            intake.stop();
            intake = null;
        }
    }

    @Override
    public Boolean apply(byte[] encoded) {
        Command command = Command.CODEC.decode(encoded);
        Intake owner = intake != null && intake.owns(command, encoded) ? intake : null;
        LogEntry entry = tables.apply(command, encoded);
        if (owner != null) {
            owner.onApplied(command, entry);
        }
        return true;
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        tables.database().forEachMap(visitor);
        visitor.accept(tables.window().overflow().entries());
    }

    @Override
    public boolean isLoading() {
        return tables.isCopying();
    }

    @Override
    public Checkpoint checkpoint() {
        return tables.checkpoint();
    }

    @Override
    public Restore restore() {
        stopFeeding();
        return tables.restore();
    }

    @Override
    public void onLeadershipGained(long term) {
        if (intake == null || !intake.resume()) {
            intake = new Intake(env, group, tables);
            intake.feedFrom(led -> feeders.apply(source, led));
        }
    }

    @Override
    public void onLeadershipLost() {
        if (intake != null) {
            intake.onDeposed();
        }
    }

    private Intake intake() {
        return Check.notNull(intake, "the leadership");
    }
}
