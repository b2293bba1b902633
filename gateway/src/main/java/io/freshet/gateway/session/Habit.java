package io.freshet.gateway.session;

/** Whether a session is a writer: over a third of its recent transactions changed rows. It is slow to change its mind. */
final class Habit {
    private static final int WRITER_SCORE = 8;
    private static final int TOP_SCORE = 32;

    private int score;
    private boolean wrote;
    private boolean isWriter;

    void noteWrite() {
        wrote = true;
    }

    void endTransaction() {
        score = Math.clamp(score + (wrote ? 2 : -1), 0, TOP_SCORE);
        wrote = false;
        isWriter = score >= WRITER_SCORE || (isWriter && score > 0);
    }

    boolean isWriter() {
        return isWriter;
    }
}
