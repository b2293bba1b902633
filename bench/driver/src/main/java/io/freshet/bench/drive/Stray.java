package io.freshet.bench.drive;

/**
 * A commit that a source should not have saved.
 *
 * @param isLate whether it had an unknown outcome, and came after a later one. If not, it was repeated or refused.
 */
public record Stray(boolean isLate, String description) {
    @Override
    public String toString() {
        return description;
    }
}
