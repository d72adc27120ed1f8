package source

import "context"

// Budget is told about how many bytes some records will take, before they are decoded. It may wait, or fail the read.
type Budget func(ctx context.Context, bytes int) error

type budgetKey struct{}

// WithBudget has a cluster's reads under the context report to a budget.
func WithBudget(ctx context.Context, b Budget) context.Context {
	return context.WithValue(ctx, budgetKey{}, b)
}

// Spend reports to the context's budget, if it has one.
func Spend(ctx context.Context, bytes int) error {
	if budget, has := ctx.Value(budgetKey{}).(Budget); has {
		return budget(ctx, bytes)
	}
	return nil
}
