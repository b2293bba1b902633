package io.freshet.mysql.server;

/**
 * What MySQL knows a transaction by, on every server.
 *
 * @param series the UUID of the server that first committed it, with a colon and its tag if it has one
 */
public record Gtid(String series, long number) {
    /** Whether that server first committed it. */
    public boolean isFrom(String uuid) {
        return series.startsWith(uuid);
    }

    @Override
    public String toString() {
        return series + ":" + number;
    }
}
