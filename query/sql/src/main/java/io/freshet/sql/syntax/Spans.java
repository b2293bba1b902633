package io.freshet.sql.syntax;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Where the parts of a stored query stand in its text. Parts that are equal are told apart, and those that the parser made up have no place. */
public final class Spans {
    /** From one offset of the text up to another. */
    public record Span(int start, int end) {
        public boolean holds(Span other) {
            return start <= other.start && other.end <= end;
        }
    }

    private final IdentityHashMap<Object, Span> spans = new IdentityHashMap<>();

    private final List<Consumer<Edits>> corrections = new ArrayList<>();

    void noteCorrection(Consumer<Edits> correction) {
        corrections.add(correction);
    }

    /** Rewrites the forms that only a stored query may have. */
    public void correct(Edits edits) {
        corrections.forEach(correction -> correction.accept(edits));
    }

    /** Parentheses around a part are not its own. */
    void note(Object part, Span span) {
        spans.putIfAbsent(part, span);
    }

    public Optional<Span> of(Object part) {
        return Optional.ofNullable(spans.get(part));
    }
}
