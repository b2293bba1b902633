package io.freshet.gateway.session;

import io.freshet.gateway.wire.Frontend;
import java.util.regex.Pattern;

/**
 * Which loops suit a session. It is a writer if over a third of its recent transactions changed rows, and is slow to change its
 * mind. Otherwise it is a reader once it has had many, unless it has ever subscribed.
 */
final class Habit {
    private static final int WRITER_SCORE = 8;
    private static final int TOP_SCORE = 32;
    private static final int READER_TRANSACTIONS = 16;

    /** A subscription can't move once it runs, so this goes by a text's start. A wrong guess only picks another loop. */
    private static final Pattern SUBSCRIBE = Pattern.compile("subscribe", Pattern.CASE_INSENSITIVE);

    private static final int TEXT_START = 256;

    private int score;
    private boolean wrote;
    private boolean isWriter;
    private long transactions;
    private boolean subscribes;

    void noteWrite() {
        wrote = true;
    }

    /** Looks at the next request, and says whether that makes the session a reader no more. */
    boolean endsReading(Frontend.Request request) {
        String text = switch (request) {
            case Frontend.Query query -> query.sql();
            case Frontend.Parse parse -> parse.sql();
            default -> null;
        };
        boolean wasReader = isReader();
        subscribes = subscribes
                || (text != null
                        && SUBSCRIBE
                                .matcher(text)
                                .region(0, Math.min(TEXT_START, text.length()))
                                .find());
        return wasReader && subscribes;
    }

    void endTransaction() {
        transactions++;
        score = Math.clamp(score + (wrote ? 2 : -1), 0, TOP_SCORE);
        wrote = false;
        isWriter = score >= WRITER_SCORE || (isWriter && score > 0);
    }

    boolean isWriter() {
        return isWriter;
    }

    boolean isReader() {
        return !isWriter && !subscribes && transactions > READER_TRANSACTIONS;
    }
}
