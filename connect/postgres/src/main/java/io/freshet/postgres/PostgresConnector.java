package io.freshet.postgres;

import io.freshet.connect.api.Connector;
import io.freshet.plan.PostgresSourceDef;
import io.freshet.postgres.feed.PostgresLink;
import io.freshet.runtime.Env;
import java.util.List;

/**
 * Follows PostgreSQL by logical decoding.
 *
 * @param node the capture node's own loop, whose configuration unlike a source's knows the cluster's history
 */
public record PostgresConnector(Env node) implements Connector {
    @Override
    public Connector.Link link(Env loop, PostgresSourceDef source, Connector.Host host) {
        return new PostgresLink(loop, node.config(), source, host);
    }

    @Override
    public void rehearse(PostgresSourceDef source) {
        new PostgresSources(node.config()).rehearse(source);
    }

    @Override
    public List<String> remove(PostgresSourceDef source) {
        return new PostgresSources(node.config()).remove(source);
    }
}
