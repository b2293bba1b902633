package io.freshet.source.voter;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.execute.Workspace;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Begins a big transaction in the log while its statements still run, so that its shadows, which take seconds to make, are there for its
 * first piece. An open transaction may never commit, and others' shadows wait behind its own. So it is given up after a few seconds,
 * unless it is still growing fast and keeps no other waiting, and begun again at its commit.
 */
final class EarlyBegins {
    private static final Duration PATIENCE = Duration.ofSeconds(6);

    /** After a minute without a piece it would lose its shadows anyway. */
    private static final int MOST_RENEWALS = 8;

    private record Begun(PieceLog pieces, Timer expiry) {}

    private final Env env;
    private final PrimaryParts parts;
    private final Map<Workspace, Begun> begun = new HashMap<>();
    private final Set<Workspace> tried = Collections.newSetFromMap(new WeakHashMap<>());

    EarlyBegins(Env env, PrimaryParts parts) {
        this.env = env;
        this.parts = parts;
    }

    /** Whether an unfinished transaction has grown big enough, for the first time. */
    boolean isDue(Submission request, Workspace workspace) {
        return workspace.loggedRows() >= parts.preparations().leastRows()
                && !tried.contains(workspace)
                && parts.preparations().isWanted(request, workspace);
    }

    void begin(Workspace workspace) {
        tried.add(workspace);
        keep(workspace, new PieceLog(env, parts, workspace, true), MOST_RENEWALS);
    }

    private void keep(Workspace workspace, PieceLog pieces, int renewals) {
        long wantedRows = workspace.loggedRows() + parts.preparations().leastRows();
        begun.put(workspace, new Begun(pieces, env.schedule(PATIENCE, () -> {
            if (renewals > 0
                    && workspace.loggedRows() >= wantedRows
                    && parts.preparations().count() == 1) {
                keep(workspace, pieces, renewals - 1);
            } else {
                giveUp(workspace);
            }
        })));
    }

    /** The log for a commit's pieces, which may have been begun already. */
    PieceLog take(Submission commit, Workspace workspace) {
        boolean isPrepared = parts.preparations().isWanted(commit, workspace);
        if (!isPrepared) {
            giveUp(workspace);
        }
        Begun early = begun.remove(workspace);
        if (early == null) {
            return new PieceLog(env, parts, workspace, isPrepared);
        }
        early.expiry.cancel();
        return early.pieces;
    }

    void giveUp(Workspace workspace) {
        Begun early = begun.isEmpty() ? null : begun.remove(workspace);
        if (early != null) {
            early.expiry.cancel();
            early.pieces.abort();
        }
    }

    void stop() {
        begun.values().forEach(early -> early.expiry.cancel());
        begun.clear();
    }
}
