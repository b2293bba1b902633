package io.freshet.runtime.config;

import com.fasterxml.jackson.annotation.JsonValue;
import io.freshet.core.codec.Tag;
import java.util.Locale;

/** The kinds of node. */
public enum Role {
    /** A voting member of a source. */
    @Tag(1)
    SOURCE,
    /** Replays a source's committed log, and serves its snapshots and changes. */
    @Tag(2)
    REPLICA,
    /** A voting member of the controller. */
    @Tag(3)
    CONTROLLER,
    /** A voting member of one shard of the view store. */
    @Tag(4)
    STORE,
    /** One of the three voters that keep the log and the replicas of every PostgreSQL source. */
    @Tag(5)
    CAPTURE,
    /** Computes views. */
    @Tag(6)
    WORKER,
    /** Serves SQL and HTTP clients. */
    @Tag(7)
    GATEWAY,
    /** A command or test that talks to the nodes. It listens on no port and is not in the cluster file. */
    @Tag(8)
    TOOL;

    /** Whether nodes of this role are members of a replicated group. */
    public boolean isVoter() {
        return this == SOURCE || this == CONTROLLER || this == STORE || this == CAPTURE;
    }

    /** The role as it is written in the cluster file and in status reports. */
    @JsonValue
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
