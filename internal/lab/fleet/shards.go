package fleet

// withoutEvidence returns what the figures need of the answers.
func withoutEvidence(all answers) (brief answers) {
	for _, a := range all {
		b := *a
		b.question, b.Said, b.Truth = question{Topic: a.Topic, Room: a.Room}, nil, nil
		brief = append(brief, &b)
	}
	return brief
}

// Merge grades the answers of a day's shards as one set, since their percentiles can't be added up.
// It leaves their options and loads out.
func Merge(shards []*Figures) *Figures {
	if len(shards) == 1 {
		return shards[0] // a day of one shard lists no answers
	}
	whole := new(Figures)
	var all answers
	for _, shard := range shards {
		all = append(all, shard.Answers...)
	}
	whole.addAnswers(all)
	for _, shard := range shards {
		whole.Leads += shard.Leads
		whole.ReadBack.Add(shard.ReadBack)
	}
	return whole
}
