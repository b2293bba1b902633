package io.freshet.consensus.raft;

import io.freshet.consensus.storage.LogEntry;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.consensus.storage.RaftLog;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;

/** Converts between our records and MicroRaft's model. */
final class Models {
    static final String GROUP = "group";
    private static final int APPEND_BYTES = 2 << 20;
    private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    private Models() {}

    /** The ledger as MicroRaft restores it: an empty snapshot at the commit index, and the entries after that. */
    static RestoredRaftState restoredState(String self, List<String> members, RaftLog ledger) {
        List<RaftEndpoint> endpoints =
                members.stream().<RaftEndpoint>map(Endpoint::new).toList();
        RaftGroupMembersView view = FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(0)
                .setMembers(endpoints)
                .setVotingMembers(endpoints)
                .build();
        SnapshotEntry snapshot = FACTORY.createSnapshotEntryBuilder()
                .setIndex(ledger.committed().index())
                .setTerm(ledger.committed().term())
                .setSnapshotChunks(List.of())
                .setGroupMembersView(view)
                .build();
        String vote = ledger.vote();
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Endpoint(self))
                        .setVoting(true)
                        .build(),
                view,
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(ledger.term())
                        .setVotedFor(vote == null ? null : new Endpoint(vote))
                        .build(),
                snapshot,
                ledger.uncommitted().stream().map(Models::toLibrary).toList());
    }

    static LogEntry fromLibrary(io.microraft.model.log.LogEntry entry) {
        Payload payload = (Payload) entry.getOperation();
        return new LogEntry(entry.getTerm(), entry.getIndex(), payload.commands(), payload.reign());
    }

    /** Any prefix of a request is a valid request, so a big one is cut short. */
    static RaftMessage.Append fromLibrary(AppendEntriesRequest request) {
        List<LogEntry> entries = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; i < request.getLogEntries().size() && bytes < APPEND_BYTES; i++) {
            entries.add(fromLibrary(request.getLogEntries().get(i)));
            bytes += entries.getLast().sizeBytes();
        }
        return new RaftMessage.Append(
                request.getTerm(),
                new LogPosition(request.getPreviousLogTerm(), request.getPreviousLogIndex()),
                entries,
                request.getCommitIndex(),
                request.getFlowControlSequenceNumber());
    }

    /** Converts any message that a member sends other than as leader. */
    static RaftMessage fromLibrary(io.microraft.model.message.RaftMessage message, long committed) {
        int term = message.getTerm();
        return switch (message) {
            case AppendEntriesSuccessResponse m ->
                new RaftMessage.Accepted(term, m.getLastLogIndex(), m.getFlowControlSequenceNumber());
            case AppendEntriesFailureResponse _ -> new RaftMessage.Rejected(term, committed);
            case PreVoteRequest m ->
                new RaftMessage.Canvass(term, new LogPosition(m.getLastLogTerm(), m.getLastLogIndex()), true, false);
            case VoteRequest m ->
                new RaftMessage.Canvass(
                        term, new LogPosition(m.getLastLogTerm(), m.getLastLogIndex()), false, !m.isSticky());
            case PreVoteResponse m -> new RaftMessage.Vote(term, m.isGranted(), true);
            case VoteResponse m -> new RaftMessage.Vote(term, m.isGranted(), false);
            default ->
                throw new IllegalStateException(
                        "MicroRaft sent an unexpected " + message.getClass().getName());
        };
    }

    static AppendEntriesRequest toLibrary(Endpoint sender, RaftMessage.Append append) {
        List<io.microraft.model.log.LogEntry> entries =
                new ArrayList<>(append.entries().size());
        for (LogEntry entry : append.entries()) {
            entries.add(toLibrary(entry));
        }
        return FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP)
                .setSender(sender)
                .setTerm(append.term())
                .setPreviousLogTerm(append.previous().term())
                .setPreviousLogIndex(append.previous().index())
                .setLogEntries(entries)
                .setCommitIndex(append.committed())
                .setFlowControlSequenceNumber(append.sequence())
                .build();
    }

    static AppendEntriesSuccessResponse toLibrary(Endpoint sender, RaftMessage.Accepted accepted) {
        return FACTORY.createAppendEntriesSuccessResponseBuilder()
                .setGroupId(GROUP)
                .setSender(sender)
                .setTerm(accepted.term())
                .setLastLogIndex(accepted.index())
                .setFlowControlSequenceNumber(accepted.sequence())
                .build();
    }

    static io.microraft.model.message.RaftMessage toLibrary(Endpoint sender, RaftMessage.Canvass canvass) {
        if (canvass.trial()) {
            return FACTORY.createPreVoteRequestBuilder()
                    .setGroupId(GROUP)
                    .setSender(sender)
                    .setTerm(canvass.term())
                    .setLastLogTerm(canvass.last().term())
                    .setLastLogIndex(canvass.last().index())
                    .build();
        }
        return FACTORY.createVoteRequestBuilder()
                .setGroupId(GROUP)
                .setSender(sender)
                .setTerm(canvass.term())
                .setLastLogTerm(canvass.last().term())
                .setLastLogIndex(canvass.last().index())
                .setSticky(!canvass.invited())
                .build();
    }

    static io.microraft.model.message.RaftMessage toLibrary(Endpoint sender, RaftMessage.Vote vote) {
        if (vote.trial()) {
            return FACTORY.createPreVoteResponseBuilder()
                    .setGroupId(GROUP)
                    .setSender(sender)
                    .setTerm(vote.term())
                    .setGranted(vote.granted())
                    .build();
        }
        return FACTORY.createVoteResponseBuilder()
                .setGroupId(GROUP)
                .setSender(sender)
                .setTerm(vote.term())
                .setGranted(vote.granted())
                .build();
    }

    private static io.microraft.model.log.LogEntry toLibrary(LogEntry entry) {
        return FACTORY.createLogEntryBuilder()
                .setTerm(entry.term())
                .setIndex(entry.index())
                .setOperation(new Payload(entry.commands(), entry.reign()))
                .build();
    }
}
