package io.freshet.source.voter;

import io.freshet.source.execute.ExecutionContext;

/** The parts of one leadership that the {@link Lane}'s jobs work with. */
record PrimaryParts(
        ExecutionContext context,
        Proposer proposer,
        Committer committer,
        KeptWorkspaces kept,
        Preparations preparations,
        PiecePace pace,
        RoomForRows roomForRows,
        TimeSlice slice) {}
