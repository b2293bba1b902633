package io.freshet.sql.syntax;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Changes to a text, each at a place of the original. A replacement hides the changes within it. */
public final class Edits {
    private final String text;
    private final Map<Spans.Span, String> replacements = new HashMap<>();
    private final Map<Integer, String> insertions = new HashMap<>();

    public Edits(String text) {
        this.text = text;
    }

    public void replace(Spans.Span span, String with) {
        replacements.put(span, with);
    }

    /** After what has been inserted there before. */
    public void insert(int at, String words) {
        insertions.merge(at, words, String::concat);
    }

    public String original(Spans.Span span) {
        return text.substring(span.start(), span.end());
    }

    /** The keywords and names of the original. */
    public Set<String> words() {
        return Lexer.tokenize(text).stream()
                .filter(Token::isLabel)
                .map(Token::text)
                .collect(Collectors.toSet());
    }

    public String result() {
        Map<Spans.Span, String> all = new TreeMap<>(Comparator.comparingInt(Spans.Span::start)
                .thenComparing(span -> span.end() > span.start())
                .thenComparingInt(span -> -span.end()));
        all.putAll(replacements);
        insertions.forEach((at, words) -> all.put(new Spans.Span(at, at), words));
        StringBuilder result = new StringBuilder();
        int at = 0;
        for (Map.Entry<Spans.Span, String> edit : all.entrySet()) {
            if (edit.getKey().start() >= at) {
                append(result, text.substring(at, edit.getKey().start()));
                append(result, edit.getValue());
                at = edit.getKey().end();
            }
        }
        append(result, text.substring(at));
        return result.toString();
    }

    /** A quoted name needs no space around it, but what takes its place may. */
    private static void append(StringBuilder result, String part) {
        boolean touches = !result.isEmpty()
                && !part.isEmpty()
                && mayJoin(result.charAt(result.length() - 1))
                && mayJoin(part.charAt(0));
        result.append(touches ? " " : "").append(part);
    }

    private static boolean mayJoin(char character) {
        return Character.isJavaIdentifierPart(character)
                || character == '"'
                || character == '\''
                || character > Byte.MAX_VALUE;
    }
}
