package io.freshet.expr.regex;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A cursor over a pattern's matches in one text. Places are indexes of the string. */
public final class Matches {
    private final Regex regex;
    private final Subject subject;
    private final int[] bounds;
    private final Division division;
    private boolean divided;
    private int next;

    Matches(Regex regex, Subject subject) {
        this.regex = regex;
        this.subject = subject;
        this.bounds = new int[2 * regex.groups + 2];
        this.division = new Division(subject, regex.fold, bounds);
    }

    /** Whether there is a match at all, which is quicker to tell than where. */
    public boolean exist() {
        return regex.refersBack ? find(0) : search(0, Term.Greed.NONE) != null;
    }

    /** Moves to the next match. After an empty one, the search goes on from the next character. */
    public boolean find() {
        return find(next);
    }

    public boolean find(int from) {
        Scan.Span span = regex.refersBack ? verified(from) : search(from, regex.whole.greed.or(Term.Greed.LONGEST));
        if (span == null) {
            return false;
        }
        if (!regex.refersBack) {
            Arrays.fill(bounds, -1);
        }
        divided = regex.refersBack;
        bounds[0] = span.start();
        bounds[1] = span.end();
        next = span.end() > span.start() ? span.end() : after(span.end());
        return true;
    }

    public int groupCount() {
        return regex.groups;
    }

    /** Where a group starts, or -1 if it took no part. Group 0 is the whole match. */
    public int start(int group) {
        return bound(2 * group);
    }

    public int end(int group) {
        return bound(2 * group + 1);
    }

    public @Nullable String group(int group) {
        return start(group) < 0 ? null : subject.text.substring(start(group), end(group));
    }

    private int bound(int index) {
        if (index > 1 && !divided) {
            divided = true;
            division.divide(regex.whole, bounds[0], bounds[1]);
        }
        return bounds[index];
    }

    /** Tries the starts up to where a candidate first ends, and then goes on. As in PostgreSQL, it doesn't go on at the text's end. */
    private Scan.@Nullable Span verified(int from) {
        Arrays.fill(bounds, -1);
        int start = from;
        do {
            Scan.Span candidate = search(start, Term.Greed.NONE);
            if (candidate == null) {
                return null;
            }
            for (; start <= candidate.end(); start = after(start)) {
                int end = verifiedEnd(start);
                if (end >= 0) {
                    return new Scan.Span(start, end);
                }
            }
        } while (start < subject.text.length());
        return null;
    }

    private int verifiedEnd(int start) {
        return Division.byGreed(regex.whole, division.endsOf(regex.whole, start, subject.text.length()))
                .map(length -> start + length)
                .filter(end -> division.divide(regex.whole, start, end))
                .findFirst()
                .orElse(-1);
    }

    private Scan.@Nullable Span search(int from, Term.Greed greed) {
        return from > subject.text.length()
                ? null
                : subject.scan(regex.whole.forward()).search(from, greed, regex.first);
    }

    private int after(int at) {
        return at < subject.text.length() ? subject.text.offsetByCodePoints(at, 1) : at + 1;
    }
}
