package io.freshet.sql.syntax;

import io.freshet.catalog.SourceOption;
import io.freshet.sql.ast.SourceStatement;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;

/** CREATE, ALTER and DROP SOURCE. Which kinds and options there are is for the connectors to say. */
final class SourceParser {

    private final Tokens in;

    SourceParser(Tokens in) {
        this.in = in;
    }

    boolean seesStatement() {
        return in.sees("create", "source") || in.sees("alter", "source") || in.sees("drop", "source");
    }

    SourceStatement statement() {
        if (in.accept("create", "source")) {
            boolean ifNotExists = in.accept("if", "not", "exists");
            String name = in.name();
            if (!in.accept("from")) {
                return new SourceStatement(name, new SourceStatement.CreateBuiltIn(ifNotExists));
            }
            return new SourceStatement(name, new SourceStatement.Create(ifNotExists, in.label(), options()));
        }
        if (in.accept("drop", "source")) {
            boolean ifExists = in.accept("if", "exists");
            return new SourceStatement(
                    in.name(), new SourceStatement.Drop(ifExists, !in.accept("restrict") && in.accept("cascade")));
        }
        in.expect("alter", "source");
        return new SourceStatement(in.name(), alteration());
    }

    private SourceStatement.Action alteration() {
        if (in.accept("set")) {
            return new SourceStatement.Alter(options());
        }
        if (in.accept("resync")) {
            return new SourceStatement.Resync();
        }
        if (in.accept("reattach")) {
            return new SourceStatement.Reattach();
        }
        boolean installed = !in.accept("remove");
        if (installed) {
            in.expect("install");
        }
        boolean isPace = in.accept("pace");
        if (!isPace) {
            in.expect("hold");
        }
        String owner = in.accept("using") ? in.expect(Kind.STRING) : null;
        return isPace ? new SourceStatement.SetPace(installed, owner) : new SourceStatement.SetHold(installed, owner);
    }

    private List<SourceOption.Text> options() {
        List<SourceOption.Text> options = new ArrayList<>();
        in.expect("(");
        do {
            String option = in.label();
            in.accept("=");
            options.add(new SourceOption.Text(option, in.expect(Kind.STRING)));
        } while (in.accept(","));
        in.expect(")");
        return options;
    }
}
