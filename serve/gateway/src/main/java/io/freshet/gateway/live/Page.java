package io.freshet.gateway.live;

import io.freshet.core.Moment;
import java.util.List;

/** The answers of a board's queries at one moment. */
public record Page(Moment moment, List<Answer> answers) {}
