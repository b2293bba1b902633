package io.freshet.consensus.raft;

import io.microraft.RaftEndpoint;

/** A member as MicroRaft knows it. Its hash code is its name's, so that MicroRaft's maps iterate repeatably. */
record Endpoint(String name) implements RaftEndpoint {
    @Override
    public String getId() {
        return name;
    }

    static String nameOf(RaftEndpoint endpoint) {
        return (String) endpoint.getId();
    }
}
