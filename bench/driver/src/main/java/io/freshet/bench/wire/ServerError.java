package io.freshet.bench.wire;

/** An error or a notice from the server. */
public record ServerError(String sqlState, String message) {
    /** Whether a commit that got this answer may have been saved all the same. */
    public boolean leavesOutcomeUnknown() {
        return sqlState.equals("40003");
    }

    /** Whether the same statement may work later: a conflict, or a cluster that is short of something. */
    public boolean isTransient() {
        return switch (sqlState.substring(0, 2)) {
            case "08", "40", "53", "55", "57", "58" -> true;
            default -> false;
        };
    }

    @Override
    public String toString() {
        return sqlState + " " + message;
    }
}
