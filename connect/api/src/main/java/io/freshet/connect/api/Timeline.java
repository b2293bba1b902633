package io.freshet.connect.api;

/** One history of one PostgreSQL cluster. A position means something only within it. */
public record Timeline(long systemId, int number) {
    /** Whether a promotion has come between that timeline and this one. */
    public boolean isAfter(Timeline other) {
        return systemId == other.systemId && number > other.number;
    }
}
