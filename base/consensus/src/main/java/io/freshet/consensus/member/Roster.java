package io.freshet.consensus.member;

import io.freshet.consensus.storage.Origin;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Who is in a member's group, and the rule by which a group grows. Its founders go on among themselves until every listed member is up and
 * holds their history. Then each, for good, counts its majorities among all.
 *
 * <p>Until a newcomer takes part, a majority of all is also one of the founders, so they needn't change together. A newcomer is admitted like any
 * member with an empty disk, on the founders' reports, and a founder reports to it only once it has changed. So by then no majority of the
 * founders alone can act, and the newcomer knows of all that one has committed. A founder whose disk has forgotten the change hears of it from
 * the others' greetings, ahead of their reports.
 */
final class Roster {
    /** A folder may be copied into another history, whose group has a size of its own. */
    private static final String GROWN = "raft/grown";

    private final Env env;
    private final Set<String> grownPeers = new HashSet<>();

    /** The newcomers that have been heard of as caught up. Until then an empty folder of theirs has lost nothing. */
    private final Set<String> established = new HashSet<>();

    private List<String> listed = List.of();
    private List<String> founders = List.of();
    private volatile List<String> listedPeers = List.of();
    private List<String> voters = List.of();
    private List<String> votingPeers = List.of();
    private boolean isGrown;

    Roster(Env env) {
        this.env = env;
        followMembership();
    }

    /** Reads what the folder remembers. */
    void load(Origin origin) {
        isGrown = env.disk().exists(fileFor(origin));
        established.clear();
        for (String name : env.disk().list(GROWN)) {
            String path = GROWN + "/" + name;
            if (path.startsWith(fileFor(origin) + "@")) {
                established.add(path.substring(fileFor(origin).length() + 1));
            }
        }
        choose();
    }

    /** Takes in any members that have been listed since. */
    void followMembership() {
        ClusterConfig config = env.config();
        List<String> now = config.groupOf(env.self());
        if (now.size() > listed.size()) {
            List<NodeSpec> nodes = now.stream().map(config::node).toList();
            long first = nodes.stream().mapToLong(NodeSpec::joined).min().orElseThrow();
            founders = nodes.stream()
                    .filter(node -> node.joined() == first)
                    .map(NodeSpec::name)
                    .toList();
            listed = now;
            listedPeers = peersAmong(now);
            choose();
        }
    }

    /** The members among whom this one counts its majorities, itself included. */
    List<String> voters() {
        return voters;
    }

    List<String> votingPeers() {
        return votingPeers;
    }

    /** All the other members, whether or not they count yet. Any thread may ask. */
    List<String> listedPeers() {
        return listedPeers;
    }

    boolean isMajority(long members) {
        return 2 * members > voters.size();
    }

    /** Whether this is a founder that has changed. */
    boolean isGrown() {
        return isGrown;
    }

    /** Whether this is a founder that has yet to change, and knows to what. */
    boolean mayGrow() {
        return voters.size() < listed.size();
    }

    void noteGreeting(String member, boolean hasGrown) {
        if (hasGrown) {
            grownPeers.add(member);
        } else {
            grownPeers.remove(member);
        }
    }

    /** Durably notes that a member has caught up with the group at work. */
    void noteAtWork(String member, Origin origin) {
        if (!founders.contains(member) && established.add(member)) {
            env.disk().open(fileFor(origin) + "@" + member).close();
        }
    }

    /** Whether these are most of the members whose folders may have held commits. */
    boolean areMostOfTheEstablished(Set<String> members) {
        List<String> all = voters.stream()
                .filter(name -> founders.contains(name) || established.contains(name))
                .toList();
        return 2 * all.stream().filter(members::contains).count() > all.size();
    }

    boolean hasGrownPeer() {
        return !grownPeers.isEmpty();
    }

    /** Whether the group has grown, and this node has yet to hear by whom, as when it has started with an old cluster file. */
    boolean lacksNewcomers() {
        return (isGrown || hasGrownPeer()) && listed.size() == founders.size();
    }

    /** Whether the member may be heard and spoken to, beyond greetings. */
    boolean counts(String member) {
        return votingPeers.contains(member) && (isGrown ? listed.size() > founders.size() : !isAheadOfUs(member));
    }

    /** Durably counts among all from now on. */
    void grow(Origin origin) {
        env.disk().open(fileFor(origin)).close();
        isGrown = true;
        choose();
    }

    private boolean isAheadOfUs(String member) {
        return grownPeers.contains(member) && voters.size() == founders.size();
    }

    private void choose() {
        voters = isGrown || !founders.contains(env.self().name()) ? listed : founders;
        votingPeers = peersAmong(voters);
    }

    private List<String> peersAmong(List<String> members) {
        return members.stream().filter(name -> !name.equals(env.self().name())).toList();
    }

    private static String fileFor(Origin origin) {
        return GROWN + "/" + Integer.toHexString(origin.history().hashCode());
    }
}
