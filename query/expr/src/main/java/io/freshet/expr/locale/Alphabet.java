package io.freshet.expr.locale;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.util.ULocale;
import io.freshet.expr.Collation;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/** Which characters a collation takes for letters, digits and so on, and what their cases are. Any thread may use it. */
public final class Alphabet {
    private static final Map<Collation.Letters, Alphabet> KNOWN = new ConcurrentHashMap<>();
    public static final Alphabet ASCII = of(Collation.C);

    private static final int DOTTED_I = 0x130;
    private static final int DOTLESS_I = 0x131;

    private final Collation.Provider provider;
    private final int unicode;
    private final String localeName;
    private final boolean turkic;
    private final Map<String, UnicodeSet> classes = new ConcurrentHashMap<>();

    private Alphabet(Collation.Letters letters) {
        this.provider = switch (letters.provider()) {
            case UNKNOWN, CONFLICT -> Collation.Provider.C;
            default -> letters.provider();
        };
        this.unicode = letters.unicode();
        this.localeName = letters.locale();
        this.turkic = localeName.matches("(tr|az)(\\b|_).*");
    }

    /** ASCII stands in for letters that aren't known, since resolution refuses whatever would use them. */
    public static Alphabet of(Collation collation) {
        return KNOWN.computeIfAbsent(collation.letters(), Alphabet::new);
    }

    public boolean isAscii() {
        return provider == Collation.Provider.C;
    }

    /** One character for one. */
    public int lower(int c) {
        if (c == 'I' && turkic && provider == Collation.Provider.GLIBC) {
            return DOTLESS_I;
        }
        return c < 0x80 || isAscii()
                ? (c >= 'A' && c <= 'Z' ? c + ('a' - 'A') : c)
                : ifKnown(c, UCharacter.toLowerCase(c));
    }

    /** One character for one. */
    public int upper(int c) {
        if (c == 'i' && turkic && provider == Collation.Provider.GLIBC) {
            return DOTTED_I;
        }
        return c < 0x80 || isAscii()
                ? (c >= 'a' && c <= 'z' ? c - ('a' - 'A') : c)
                : ifKnown(c, UCharacter.toUpperCase(c));
    }

    private int ifKnown(int c, int mapped) {
        return c == mapped
                        || (Repertoire.of(unicode).contains(c)
                                && Repertoire.of(unicode).contains(mapped))
                ? mapped
                : c;
    }

    public String lower(String text) {
        return isFull(text) ? full(text, part -> UCharacter.toLowerCase(locale(), part)) : each(text, this::lower);
    }

    public String upper(String text) {
        return isFull(text) ? full(text, part -> UCharacter.toUpperCase(locale(), part)) : each(text, this::upper);
    }

    /** {@code casefold}. */
    public String fold(String text) {
        if (isFull(text)) {
            return full(text, part -> UCharacter.foldCase(part, !turkic));
        }
        return provider == Collation.Provider.BUILTIN
                ? each(text, c -> ifKnown(c, UCharacter.foldCase(c, true)))
                : lower(text);
    }

    /** {@code initcap}. Only ICU knows that "it's" is one word. */
    public String title(String text) {
        if (provider == Collation.Provider.ICU) {
            return full(text, part -> UCharacter.toTitleCase(locale(), part, null));
        }
        if (isAscii()) {
            char[] chars = text.toCharArray();
            for (int i = 0; i < chars.length; i++) {
                chars[i] = (char) (i > 0 && isAlphanumeric(chars[i - 1]) ? lower(chars[i]) : upper(chars[i]));
            }
            return new String(chars);
        }
        // A sigma's form depends on what follows it, so the text is put in lower case as a whole.
        String lower = lower(text);
        StringBuilder out = new StringBuilder();
        for (int at = 0, lowerAt = 0; at < text.length(); at = text.offsetByCodePoints(at, 1)) {
            int c = text.codePointAt(at);
            boolean afterWord = at > 0 && isAlphanumeric(text.codePointBefore(at));
            // PostgreSQL's own provider takes the characters between two words for a word too.
            boolean starts =
                    provider == Collation.Provider.GLIBC ? !afterWord : at == 0 || afterWord != isAlphanumeric(c);
            int lowerEnd = lowerAt + lower(Character.toString(c)).length();
            out.append(starts ? capital(c) : lower.substring(lowerAt, lowerEnd));
            lowerAt = lowerEnd;
        }
        return out.toString();
    }

    private String capital(int c) {
        return provider == Collation.Provider.BUILTIN_FULL
                ? full(
                        Character.toString(c),
                        part -> UCharacter.toTitleCase(
                                ULocale.ROOT, part, null, UCharacter.TITLECASE_NO_BREAK_ADJUSTMENT))
                : Character.toString(upper(c));
    }

    private boolean isAlphanumeric(int c) {
        return c < 0x80
                ? Character.isLetterOrDigit(c)
                : !isAscii() && members("alnum").contains(c);
    }

    /** Whether a letter may become several, or depend on its neighbours. ASCII never does, unless the language is Turkic. */
    private boolean isFull(String text) {
        return (provider == Collation.Provider.ICU || provider == Collation.Provider.BUILTIN_FULL)
                && (turkic || text.chars().anyMatch(c -> c >= 0x80));
    }

    private ULocale locale() {
        return IcuOrder.locale(localeName);
    }

    private String each(String text, IntUnaryOperator mapping) {
        if (isAscii()) {
            char[] chars = text.toCharArray();
            for (int i = 0; i < chars.length; i++) {
                chars[i] = (char) mapping.applyAsInt(chars[i]);
            }
            return new String(chars);
        }
        StringBuilder out = new StringBuilder(text.length());
        for (int at = 0; at < text.length(); ) {
            int c = text.codePointAt(at);
            out.appendCodePoint(mapping.applyAsInt(c));
            at += Character.charCount(c);
        }
        return out.toString();
    }

    /** Maps the text, but for characters that the server's Unicode lacks, or whose other case it lacks. */
    private String full(String text, UnaryOperator<String> mapping) {
        String mapped = mapping.apply(text);
        UnicodeSet known = Repertoire.of(unicode);
        if (known.containsAll(text) && known.containsAll(mapped)) {
            return mapped;
        }
        StringBuilder out = new StringBuilder();
        StringBuilder run = new StringBuilder();
        text.codePoints().forEach(c -> {
            if (known.contains(c) && known.containsAll(mapping.apply(Character.toString(c)))) {
                run.appendCodePoint(c);
            } else {
                out.append(mapping.apply(run.toString())).appendCodePoint(c);
                run.setLength(0);
            }
        });
        return out + mapping.apply(run.toString());
    }

    /** The characters of a regular expression's class, such as "alpha"; 2201B if there is no such class. */
    public UnicodeSet members(String className) {
        return classes.computeIfAbsent(
                className,
                _ -> new UnicodeSet("[" + new CharacterClasses(provider, unicode).pattern(className) + "]")
                        .retainAll(
                                isAscii() && !className.equals("cntrl")
                                        ? new UnicodeSet(0, 0x7F)
                                        : Repertoire.of(unicode))
                        .freeze());
    }
}
