package io.freshet.gateway.http;

import io.freshet.catalog.Catalog;
import io.freshet.gateway.auth.User;
import java.util.function.Consumer;

/**
 * Who has sent a request.
 *
 * @param login throws if the catalog would no longer let it in. A request has no session to end, so its stream lasts only until then.
 */
record Visitor(User user, Consumer<Catalog> login) {}
