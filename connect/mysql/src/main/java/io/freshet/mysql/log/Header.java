package io.freshet.mysql.log;

import com.github.shyiko.mysql.binlog.event.GtidEventData;
import com.github.shyiko.mysql.binlog.event.GtidTaggedEventData;
import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import com.github.shyiko.mysql.binlog.event.deserialization.GtidEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.GtidTaggedEventDataDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import io.freshet.mysql.server.Gtid;
import java.io.IOException;

/**
 * What a log says of a transaction before its events.
 *
 * @param isFirstHand whether a session of this server's committed it, and it was neither replicated nor replayed
 */
public record Header(Place.Stamp stamp, boolean isFirstHand) {
    static Header of(Event event) throws IOException {
        ByteArrayInputStream body = new ByteArrayInputStream(event.bytes());
        if (event.type() == Event.GTID) {
            GtidEventData plain = new GtidEventDataDeserializer().deserialize(body);
            return of(plain.getMySqlGtid(), plain.getOriginalCommitTimestamp(), plain.getImmediateCommitTimestamp());
        }
        GtidTaggedEventData tagged = new GtidTaggedEventDataDeserializer().deserialize(body);
        return of(tagged.getMySqlGtid(), tagged.getOriginalCommitTimestamp(), tagged.getImmediateCommitTimestamp());
    }

    public Gtid gtid() {
        return stamp.gtid();
    }

    private static Header of(MySqlGtid gtid, long firstMicros, long ownMicros) {
        String series = gtid.getServerId() + (gtid.getTag() == null ? "" : ":" + gtid.getTag());
        return new Header(
                new Place.Stamp(new Gtid(series, gtid.getTransactionId()), firstMicros), firstMicros == ownMicros);
    }
}
