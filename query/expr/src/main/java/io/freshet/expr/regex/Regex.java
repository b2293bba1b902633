package io.freshet.expr.regex;

import com.ibm.icu.text.UnicodeSet;
import io.freshet.expr.locale.Alphabet;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A compiled regular expression. */
public final class Regex {
    /** A pattern, the letters of its options, and what its collation takes for letters. */
    public record Source(String pattern, String flags, Alphabet alphabet) {}

    final Part whole;
    final int groups;
    final boolean refersBack;
    final @Nullable UnicodeSet first;
    final IntUnaryOperator fold;
    private final UnicodeSet word;

    public Regex(Source source) {
        PatternText text = new PatternText(source);
        PatternParser parser = new PatternParser(text, source.alphabet());
        this.whole = Part.of(parser.parse());
        this.groups = parser.groups();
        this.refersBack = whole.refersBack();
        this.first = whole.forward().firstCharacters();
        this.fold = text.ignoresCase ? source.alphabet()::lower : IntUnaryOperator.identity();
        this.word = source.alphabet().members("word");
    }

    public Matches in(String text) {
        return new Matches(this, new Subject(text, word));
    }
}
