package io.freshet.consensus;

import io.freshet.consensus.client.WriterLink;
import io.freshet.consensus.member.Member;
import io.freshet.consensus.storage.Origin;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Network;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import io.freshet.storage.Storage;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * This node's membership of a replicated group.
 *
 * <p>Settings in the cluster file: {@code consensus.checkpoint_bytes} is the least log written between checkpoints.
 *
 * @param <R> what the state machine returns for a command
 */
public interface ReplicatedGroup<R> {
    /** The largest command. Split bigger work into commands of a few megabytes. */
    int MAX_COMMAND_BYTES = 64 << 20;

    /** The folder of a member's files, within its node's. */
    String FOLDER = "raft";

    /** The name of the protocol in which members greet each other, vote and replicate. */
    String PEERS_PROTOCOL = "consensus";

    /** How far a group can tell that it has forgotten nothing. */
    enum Memory {
        /** As {@link #UNBROKEN}, and every member that follows this leader has seen a command committed since it started. */
        SETTLED,
        /** Most members have run throughout. The others count as restarted until they see a command committed. */
        UNBROKEN,
        /** Most have restarted, so only an outsider's {@link Bookmark} can show that their folders are not old copies. */
        UNPROVEN,
        /** Most came with empty folders. */
        LOST;

        public boolean isSure() {
            return this == SETTLED || this == UNBROKEN;
        }
    }

    /**
     * Joins the group of voters that the cluster file puts this node in. Its files go in {@link #FOLDER}. The
     * member recovers in the background, and takes no part until it is sure that its disk has forgotten nothing.
     */
    static <R> ReplicatedGroup<R> start(Env env, StateMachine<R> machine) {
        return new Member<>(env, machine);
    }

    /**
     * Has this folder begin a new history with the other members' folders, which must be given the same data and the same
     * call. Folders of the old history are then never mistaken for its past. Call it before {@link #start}.
     */
    static void leaveHistory(Disk disk) {
        Origin.erase(disk);
    }

    /**
     * Asks for a command to be committed. Commands proposed close together share one write and one round trip.
     *
     * <p>Callbacks come in the order of proposal. {@code Done} comes right after the command was applied here, before
     * the next is. {@code NotExecuted} means that this member did not lead for long enough to log it.
     * {@code Unknown} means that it lost the lead afterwards; a later leader may still commit a prefix of such commands. A leader never drops a proposal otherwise,
     * so the caller must bound them: see {@link #backlogBytes}. The array must not be changed afterwards.
     */
    void propose(byte[] command, Consumer<Outcome<R>> callback);

    /** The size of the commands that have been proposed here and are still undecided. */
    long backlogBytes();

    /** What keeps the state machine's maps within their memory. No command is applied while it has no room. */
    Storage storage();

    /** Whether, as far as the leader has heard, a majority of the members have disk space to spare. */
    boolean hasDiskRoom();

    /**
     * Confirms with a majority that this member still led at some instant after this call. On {@code true}, its state
     * holds every command that anyone had applied before the call, and the leadership is the one that held at the call.
     * Barriers asked for close together share one round trip, and are answered in order.
     */
    void readBarrier(Consumer<Boolean> confirmed);

    /** Whether the state machine was last told that it leads. A deposed leader may not know yet. */
    boolean isLeader();

    /** Asks the leader, if there is one, to hand the lead to this member. It may not, so ask again. */
    void askForLead();

    /** The term of the current leadership, or of the last one that this member had. */
    long term();

    /** How far this leader has applied the log. An entry counts from its first command on. */
    Bookmark bookmark();

    /** Whether this member's log leads through the bookmark. If a leader's doesn't, it is deposed or the group has forgotten commits. */
    boolean continues(Bookmark bookmark);

    /** What has become of the members' disks since this one last saw a command committed. */
    Memory memory();

    /** The node's status as far as the group knows it, with the position that the caller supplies. */
    NodeStatus status(long position);

    /**
     * Serves {@link io.freshet.consensus.client.LeaderLink}s. Sessions are accepted only while this member leads. When
     * it stops, they are all closed and their listeners told. Heartbeats and redirects are taken care of.
     */
    default <Q, A> void serve(Protocol<Q, A> protocol, Network.Acceptor<Q, A> acceptor) {
        serveWriters(protocol, acceptor::accept);
    }

    /** Like {@link #serve}, for {@link io.freshet.consensus.client.LeaderWriter}s. */
    <Q, A> void serveWriters(Protocol<Q, A> protocol, Function<WriterLink<A>, Link.Listener<Q>> acceptor);

    /**
     * Serves {@link io.freshet.consensus.client.LeaderClient}s. The handler is called only while this member leads.
     * When it stops, callers that have no answer yet learn that their outcome is unknown.
     */
    default <Q, A> void serveCalls(Protocol<Q, A> protocol, Calls.Handler<Q, A> handler) {
        serve(Calls.envelope(protocol), Calls.acceptor(protocol, handler));
    }
}
