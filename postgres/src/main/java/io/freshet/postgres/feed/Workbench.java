package io.freshet.postgres.feed;

import io.freshet.plan.SourceDef;
import io.freshet.postgres.decode.BlockFile;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.decode.Streaming;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What lasts as long as a feeder does, for each of its tries to use.
 *
 * @param shortage says why the node has no room for more rows, or gives null
 */
record Workbench(
        Env env,
        SourceDef source,
        Slot slot,
        LeaderMark mark,
        LogWriter log,
        Outbox outbox,
        Streaming streaming,
        Servers servers,
        Hastener hastener,
        CatalogSync catalog,
        Supplier<@Nullable String> shortage,
        Consumer<Progress> progress,
        Consumer<List<String>> leftOut) {

    /** Only the leader has such files, so no majority's disks fill, and they may take half of its reserve. */
    BlockFile newFile() {
        return new BlockFile(env.disk(), env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES) / 2);
    }

    /** The next leader ends any that this one leaves open. */
    Sessions newSessions() {
        return new Sessions(env.config(), mark);
    }

    void checkRoom() throws Stall {
        String reason = shortage.get();
        if (reason != null) {
            throw Stall.stopped(reason);
        }
    }
}
