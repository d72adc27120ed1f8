package judge

// hidesInputs reports whether two whole states only had the same hash when they took an event: other
// events had led to them, and one build of the reducer gives each side's outcome from its own state.
func (c *comparison) hidesInputs(s *stretch, e *event) bool {
	return c.whole() && len(s.events) > 1 && !c.builds(e) &&
		c.knows(e.inputs[0][0]) && c.knows(e.inputs[1][0]) && c.steady(e, 0) && c.steady(e, 1)
}
