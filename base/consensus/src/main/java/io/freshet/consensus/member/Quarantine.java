package io.freshet.consensus.member;

import io.freshet.runtime.Env;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The members that another has {@linkplain Rejoin rejoined} without. Such a one may hold a vote or an acknowledgement that the other has
 * forgotten, and could make a majority with it and one of ours. So it gets none from this member until it has given up its term. The names are
 * kept as those of empty files.
 */
final class Quarantine {
    private static final String FOLDER = "raft/quarantine";

    private final Env env;
    private final Peers peers;

    /** The id of the demand that each must answer. */
    private final Map<String, Long> demands = new TreeMap<>();

    Quarantine(Env env, Peers peers) {
        this.env = env;
        this.peers = peers;
        env.disk()
                .list(FOLDER)
                .forEach(member -> demands.put(member, env.random().nextLong()));
    }

    boolean holds(String member) {
        return !demands.isEmpty() && demands.containsKey(member);
    }

    List<String> members() {
        return List.copyOf(demands.keySet());
    }

    /** Only what they give up from now on counts. */
    void add(List<String> members) {
        for (String member : members) {
            if (peers.names().contains(member)
                    && demands.put(member, env.random().nextLong()) == null) {
                env.disk().open(FOLDER + "/" + member).close();
            }
        }
    }

    /** Called every beat. */
    void ask() {
        demands.forEach((member, id) -> peers.ask(member, new PeerMessage.GiveUp(id)));
    }

    void onGivenUp(String member, PeerMessage.GivenUp answer) {
        if (demands.remove(member, answer.id())) {
            env.disk().delete(FOLDER + "/" + member);
        }
    }
}
