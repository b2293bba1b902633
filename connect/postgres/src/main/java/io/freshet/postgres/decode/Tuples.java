package io.freshet.postgres.decode;

import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.server.CodePage;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The rows of one insert, update or delete. It is reused. */
final class Tuples {
    /** What comes before them in a message: its type and its relation. */
    static final int HEADER_BYTES = 1 + Integer.BYTES;

    private final @Nullable CodePage codePage;
    private final Fields oldFields = new Fields();
    private final Fields newFields = new Fields();
    private boolean hasOld;

    Tuples(@Nullable CodePage codePage) {
        this.codePage = codePage;
    }

    Tuples read(Frame change) {
        ByteBuffer message = change.body().position(Frame.HEADER_BYTES + HEADER_BYTES);
        hasOld = message.get() != 'N';
        if (hasOld) {
            oldFields.readTuple(message, codePage);
        }
        if (change.type() != 'D') {
            newFields.readTuple(message.position(message.position() + (hasOld ? 1 : 0)), codePage);
        }
        return this;
    }

    /** Adds the edit. Returns false if the change could not have been made to the table as the encoder knows it. */
    boolean encode(byte type, @Nullable EditEncoder encoder, RowBuilder out) {
        if (encoder == null) {
            return false;
        }
        switch (type) {
            case 'D' -> encoder.delete(before(), out);
            case 'I' -> encoder.insert(after(), out);
            default -> encoder.update(old(), after(), out);
        }
        return !encoder.wasSurprised();
    }

    /** What was sent of the old row, if anything. */
    @Nullable
    Fields old() {
        return hasOld ? oldFields : null;
    }

    /** The row that has the key which an update or delete found. */
    Fields before() {
        return hasOld ? oldFields : newFields;
    }

    /** The row that an insert or update leaves. */
    Fields after() {
        return newFields;
    }
}
