package io.freshet.connect.api;

import io.freshet.catalog.SourceOption;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.List;

/** The options of a statement, as its user wrote them. They may hold passwords, so no error quotes a value. */
public final class GivenOptions {
    private final List<SourceOption.Text> options;

    public GivenOptions(List<SourceOption.Text> options) {
        this.options = options;
    }

    /** Refuses with 42601 if one has another name. */
    public void requireAmong(String... known) {
        for (SourceOption.Text option : options) {
            if (!List.of(known).contains(option.name())) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "unknown option \"" + option.name() + "\": the options are " + String.join(", ", known));
            }
        }
    }

    public List<String> all(String name) {
        return options.stream()
                .filter(option -> option.name().equals(name))
                .map(SourceOption.Text::value)
                .toList();
    }

    /** Refuses with 42601 unless it is given once. */
    public String only(String name) {
        List<String> values = all(name);
        if (values.size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "the option \"" + name + "\" must be given once");
        }
        return values.getFirst();
    }
}
