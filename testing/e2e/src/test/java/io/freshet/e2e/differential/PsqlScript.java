package io.freshet.e2e.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts a file that is meant for {@code psql} into statements. Of its backslash commands, only data files matter here. */
final class PsqlScript {
    /** {@code data} is what a COPY reads. */
    record Step(int line, String sql, String data) {}

    private static final Pattern PIECE = Pattern.compile("""
            (?<comment>--.*) | (?<command>\\\\[^;].*) | [eE]'(?:[^'\\\\]++|\\\\[\\s\\S]|'')*+' | '[^']*+' | "[^"]*+"
            | (?<tag>\\$(?:[a-zA-Z_]\\w*+)?\\$)[\\s\\S]*?\\k<tag> | [\\w$]++ | /\\* | [\\s\\S]""", Pattern.COMMENTS);
    private static final Pattern DATA_FILE = Pattern.compile("\\\\set filename :abs_srcdir '/(.*)'");
    private static final Pattern COPY_IN = Pattern.compile("(?is)copy\\s.*\\sfrom\\s+(stdin|:'filename').*");

    private final Path folder;
    private final String text;
    private final List<Step> steps = new ArrayList<>();
    private final StringBuilder sql = new StringBuilder();
    private String dataFile = "";
    private int at;
    private int start;

    private PsqlScript(Path folder, String text) {
        this.folder = folder;
        this.text = text;
    }

    static List<Step> read(Path folder, String name) throws IOException {
        return new PsqlScript(folder, new String(Files.readAllBytes(folder.resolve("sql/" + name + ".sql")), UTF_8))
                .steps();
    }

    private List<Step> steps() throws IOException {
        int depth = 0;
        for (Matcher piece = PIECE.matcher(text); at < text.length() && piece.find(at); ) {
            start = sql.isEmpty() ? at : start;
            at = piece.end();
            String found = piece.group();
            if (found.equals("/*")) {
                skipComment();
            } else if (piece.group("command") != null) {
                command(found);
            } else if (found.equals(";") && depth <= 0) {
                depth = 0;
                endStatement();
            } else if (piece.group("comment") == null && !(sql.isEmpty() && found.isBlank())) {
                depth += found.equals("(") ? 1 : found.equals(")") ? -1 : 0;
                sql.append(found);
            }
        }
        return steps;
    }

    private void skipComment() {
        for (int depth = 1; depth > 0 && at < text.length(); ) {
            int change = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
            depth += change;
            at += change == 0 ? 1 : 2;
        }
        sql.append(sql.isEmpty() ? "" : " ");
    }

    private void command(String command) throws IOException {
        Matcher file = DATA_FILE.matcher(command);
        if (file.lookingAt()) {
            dataFile = file.group(1);
        } else if (command.matches("\\\\(g|gx|gset|gexec|gdesc|crosstabview)\\b.*")) {
            endStatement();
        }
    }

    private void endStatement() throws IOException {
        String statement = sql.toString().strip();
        sql.setLength(0);
        Matcher copy = COPY_IN.matcher(statement);
        String data = null;
        if (copy.matches() && copy.group(1).startsWith(":")) {
            data = Files.readString(folder.resolve(dataFile));
            statement = statement.replace(copy.group(1), "STDIN");
        } else if (copy.matches() && text.indexOf("\n\\.", at) >= 0) {
            int end = text.indexOf("\n\\.", at);
            data = text.substring(text.indexOf('\n', at) + 1, end + 1);
            at = end + 1;
        }
        steps.add(new Step(
                1 + (int) text.chars().limit(start).filter(c -> c == '\n').count(), statement, data));
    }
}
