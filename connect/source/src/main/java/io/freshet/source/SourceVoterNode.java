package io.freshet.source;

import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.source.voter.Rehearsals;
import io.freshet.source.voter.Voter;

/** A voting member of a source. */
public final class SourceVoterNode implements Node {
    private final Voter voter;

    private SourceVoterNode(Voter voter) {
        this.voter = voter;
    }

    /** Starts the node on this loop. It recovers in the background. */
    public static Node start(Env env) {
        Voter voter = new Voter(env);
        Rehearsals.start(env, voter::status);
        return new SourceVoterNode(voter);
    }

    @Override
    public NodeStatus status() {
        return voter.status();
    }

    Voter voter() {
        return voter;
    }
}
