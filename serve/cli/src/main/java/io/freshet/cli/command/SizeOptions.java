package io.freshet.cli.command;

import io.freshet.cli.machines.Placer;
import io.freshet.runtime.config.Blueprint;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How many nodes of each kind a cluster should have. */
final class SizeOptions {
    @Option(names = "--workers", paramLabel = "N", description = "How many workers.")
    private @Nullable Integer workers;

    @Option(names = "--gateways", paramLabel = "N", description = "How many gateways.")
    private @Nullable Integer gateways;

    @Option(names = "--shards", paramLabel = "N", description = "How many shards of the view store.")
    private @Nullable Integer shards;

    @Option(names = "--replicas", paramLabel = "N", description = "How many replicas each source has.")
    private @Nullable Integer replicas;

    @Option(names = "--voters", paramLabel = "N", description = LayoutOptions.VOTERS)
    private @Nullable Integer voters;

    /** Who asks only for other kinds of node doesn't want a drained replica back. */
    Placer.Replicas replicas() {
        boolean onlyOthers =
                replicas == null && (workers != null || gateways != null || shards != null || voters != null);
        return onlyOthers ? Placer.Replicas.AS_THEY_ARE : Placer.Replicas.EVEN;
    }

    /** The layout with the numbers that were given. */
    Blueprint over(Blueprint usual) {
        return new Blueprint(
                usual.machines(),
                usual.sources(),
                Objects.requireNonNullElse(replicas, usual.replicas()),
                Objects.requireNonNullElse(shards, usual.shards()),
                Objects.requireNonNullElse(workers, usual.workers()),
                Objects.requireNonNullElse(gateways, usual.gateways()),
                usual.port(),
                voters == null ? usual.voters() : voters);
    }
}
