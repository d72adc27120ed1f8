package cli

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/sweep"
)

const defaultWebhookFormat = "split"

// webhookFlags say where sweepers post splits, and how.
type webhookFlags struct {
	url, format, template string
	headers               []string
}

func addWebhookFlags(cmd *cobra.Command) *webhookFlags {
	w, flags := new(webhookFlags), cmd.Flags()
	flags.StringVar(&w.url, "webhook", "", "post new splits as JSON to `URL` (default $"+launch.WebhookVariable+")")
	w.url = os.Getenv(launch.WebhookVariable) // set apart from the flag, whose help would print it
	flags.StringVar(&w.format, "webhook-format", defaultWebhookFormat, "the body's `FORMAT`: split, with a post for each, or alertmanager, with one for each group")
	flags.StringVar(&w.template, "webhook-template", "", "post each group as the JSON in `FILE`, whose strings are Go templates")
	flags.StringArrayVar(&w.headers, "webhook-header", nil, "send the header `'NAME: VALUE'`, in which ${VARIABLE} is taken from the environment; repeatable")
	cmd.MarkFlagsMutuallyExclusive("webhook-format", "webhook-template")
	return w
}

// open returns what sweep.Options calls Post and PostGroups.
func (w *webhookFlags) open() (post func(context.Context, []sweep.Finding) error, groups bool, err error) {
	if w.url == "" {
		if len(w.args()) > 0 {
			return nil, false, usagef("the webhook has no URL: give --webhook or $%s", launch.WebhookVariable)
		}
		return nil, false, nil
	}
	form, known := sweep.Forms[w.format]
	if !known {
		return nil, false, usagef("--webhook-format %q: want split or alertmanager", w.format)
	}
	if w.template != "" {
		document, err := os.ReadFile(w.template)
		if err == nil {
			form, err = sweep.Template(document)
		}
		if err != nil {
			return nil, false, fmt.Errorf("--webhook-template %q: %w", w.template, err)
		}
	}
	header, err := w.header()
	if err != nil {
		return nil, false, err
	}
	if post, err = sweep.Webhook(w.url, header, form); err != nil {
		return nil, false, usageError{err}
	}
	return post, form.Groups, nil
}

// header quotes no value in its errors, since those are often secrets.
func (w *webhookFlags) header() (_ http.Header, err error) {
	header, variable := http.Header{}, regexp.MustCompile(`\$\{\w+\}`)
	for _, text := range w.headers {
		text = variable.ReplaceAllStringFunc(text, func(name string) string {
			value, set := os.LookupEnv(name[2 : len(name)-1])
			if !set {
				err = usagef("--webhook-header: %s is not set", name)
			}
			return value
		})
		parts := regexp.MustCompile(`^([\w.-]+):([^[:cntrl:]]*)$`).FindStringSubmatch(text)
		if parts == nil {
			return nil, usagef("--webhook-header: want 'NAME: VALUE', on one line")
		}
		header.Add(parts[1], strings.TrimSpace(parts[2]))
	}
	return header, err
}

// args returns the flags for a sweeper that we start, but for the URL.
func (w *webhookFlags) args() (args []string) {
	if w.format != defaultWebhookFormat {
		args = append(args, "--webhook-format", w.format)
	}
	if w.template != "" {
		args = append(args, "--webhook-template", w.template)
	}
	for _, header := range w.headers {
		args = append(args, "--webhook-header", header)
	}
	return args
}
