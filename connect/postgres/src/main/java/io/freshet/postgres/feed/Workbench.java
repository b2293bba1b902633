package io.freshet.postgres.feed;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.core.Check;
import io.freshet.postgres.decode.BlockFile;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.decode.Streaming;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import java.util.concurrent.ExecutionException;

/** What lasts as long as a leadership does, for each of its connections to use. */
record Workbench(
        Env env,
        SourceDef source,
        Slot slot,
        LeaderMark mark,
        Connector.Host host,
        Outbox outbox,
        Streaming streaming,
        Servers servers,
        WalHeartbeat hastener,
        Waymarks waymarks,
        Activity activity) {
    /** Where the committed log stands. */
    Standing log() {
        return host.log();
    }

    /**
     * Whether its slot is to be a failover slot. Listed standbys have slots of their own under the same name, and one of those would
     * stop its server from synchronizing any slot at all.
     */
    boolean wantsFailoverSlot() {
        return source.servers().size() == 1;
    }

    /** Only the leader has such files, so no majority's disks fill, and they may take half of its reserve. */
    BlockFile newFile() {
        return new BlockFile(env.disk(), env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES) / 2);
    }

    /** The next leader ends any that this one leaves open. */
    Sessions newSessions() {
        return new Sessions(env.config(), mark);
    }

    /**
     * To be called before a slot is made, once the session that will make it is open. A statement that takes the server
     * from the source after this ends that session before it drops the slot, so none is left behind.
     */
    void confirmForSlot() throws Stall, InterruptedException {
        try {
            host.confirmSource().get();
        } catch (ExecutionException e) {
            throw (Stall) Check.notNull(e.getCause(), "the stall");
        }
    }
}
