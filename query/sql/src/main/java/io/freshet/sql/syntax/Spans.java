package io.freshet.sql.syntax;

import java.util.IdentityHashMap;
import java.util.Optional;

/** Where the parts of a stored query stand in its text. Parts that are equal are told apart, and those that the parser made up have no place. */
public final class Spans {
    /** From one offset of the text up to another. */
    public record Span(int start, int end) {
        public boolean holds(Span other) {
            return start <= other.start && other.end <= end;
        }
    }

    private final IdentityHashMap<Object, Span> spans = new IdentityHashMap<>();

    /** Parentheses around a part are not its own. */
    void note(Object part, Span span) {
        spans.putIfAbsent(part, span);
    }

    public Optional<Span> of(Object part) {
        return Optional.ofNullable(spans.get(part));
    }
}
