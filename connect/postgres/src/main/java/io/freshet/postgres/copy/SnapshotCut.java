package io.freshet.postgres.copy;

import io.freshet.connect.api.Cut;
import io.freshet.postgres.server.Visibility;

/**
 * What a transaction's snapshot sees. A standby's lists no running transaction, so between its lowest and its next id only
 * positions can tell.
 *
 * @param replayed how far a standby had come before it was taken, or 0 on a primary
 * @param lowest every transaction before this one had ended
 */
record SnapshotCut(long replayed, int lowest, Visibility visibility, long upto) implements Cut {
    /** Reads the text of a {@code pg_snapshot}. */
    static SnapshotCut parse(long replayed, String snapshot, long upto) {
        return new SnapshotCut(
                replayed,
                (int) Long.parseUnsignedLong(snapshot.substring(0, snapshot.indexOf(':'))),
                Visibility.parse(snapshot),
                upto);
    }

    @Override
    public Cut.Sight of(long position, int xid) {
        if (!visibility.hadEnded(xid)) {
            return Cut.Sight.UNSEEN;
        }
        return replayed == 0 || position <= replayed || xid - lowest < 0 ? Cut.Sight.SEEN : Cut.Sight.UNKNOWN;
    }
}
