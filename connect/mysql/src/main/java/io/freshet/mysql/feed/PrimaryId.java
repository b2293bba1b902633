package io.freshet.mysql.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.api.HistoryId;
import io.freshet.mysql.server.Sighting;

/**
 * A primary, for as long as one session of capture's with it lasts. A crash can give the GTIDs that it was committing to other
 * transactions, so a reading counts only under the id that was named before its own session began.
 */
record PrimaryId(String uuid, long watch) {
    static PrimaryId of(Sighting primary) {
        return new PrimaryId(primary.uuid(), primary.watch());
    }

    static PrimaryId of(HistoryId id) {
        String[] parts = new String(id.bytes(), UTF_8).split("/", -1);
        return new PrimaryId(parts[0], Long.parseLong(parts[1]));
    }

    HistoryId toHistoryId() {
        return new HistoryId((uuid + "/" + watch).getBytes(UTF_8));
    }
}
