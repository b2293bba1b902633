package io.freshet.consensus.raft;

import io.freshet.consensus.storage.RaftLog;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;

/**
 * Writes MicroRaft's state to the ledger. MicroRaft expects a flush to block. Here nothing does, and the engine holds
 * back outgoing messages until the ledger is durable, which no peer can tell from a blocking flush.
 */
final class RaftLogStore implements RaftStore {
    private final RaftLog ledger;

    RaftLogStore(RaftLog ledger) {
        this.ledger = ledger;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        RaftEndpoint vote = state.getVotedFor();
        ledger.setBallot(state.getTerm(), vote == null ? null : Endpoint.nameOf(vote));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        entries.forEach(entry -> ledger.put(Models.fromLibrary(entry)));
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        ledger.truncateFrom(index);
    }

    @Override
    public void flush() {}

    // Membership comes from the cluster file.

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    // The disk log is cut by our own checkpoints, not by MicroRaft's snapshots.

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void deleteSnapshotChunks(long index, int count) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}
}
