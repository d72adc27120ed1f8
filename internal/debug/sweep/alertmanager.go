package sweep

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"time"
)

const (
	alertName = "SplitpointSplit"
	// maxAnswerBytes has room for some hundred thousand alerts.
	maxAnswerBytes = 256 << 20
)

// alert is as in Alertmanager's API.
type alert struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt"`
	EndsAt      time.Time         `json:"endsAt"`
	Link        string            `json:"generatorURL,omitempty"`
}

// identity leaves out empty labels, as Alertmanager does.
func (a alert) identity() string {
	labels := maps.Clone(a.Labels)
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return fmt.Sprintf("%q", labels)
}

// firing asks an Alertmanager for the alerts of splits that have not resolved.
func (h *hook) firing(ctx context.Context) (alerts []alert, _ error) {
	target, query := *h.target, h.target.Query()
	query.Add("filter", fmt.Sprintf("alertname=%q", alertName))
	target.RawQuery = query.Encode()
	_, err := h.get(ctx, &target, &alerts)
	return alerts, err
}

// started asks an Alertmanager when it last started, and so forgot its alerts. The answer is by our clock.
func (h *hook) started(ctx context.Context) (time.Time, error) {
	var status struct{ Uptime time.Time }
	answered, err := h.get(ctx, h.target.JoinPath("../status"), &status)
	return time.Now().Add(status.Uptime.Sub(answered)), err
}

// get returns the time of the answer by the receiver's clock, if it gives that.
func (h *hook) get(ctx context.Context, target *url.URL, answer any) (answered time.Time, _ error) {
	err := h.call(ctx, http.MethodGet, target, nil, func(response *http.Response) (err error) {
		if answered, err = http.ParseTime(response.Header.Get("Date")); err != nil {
			answered = time.Now()
		}
		return json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(answer)
	})
	return answered, err
}
