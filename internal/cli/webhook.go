package cli

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/sweep"
)

const defaultWebhookFormat = "split"

// webhookFlags say where sweepers post splits, and how.
type webhookFlags struct {
	format, template string
	urls, headers    []string
	link             string
}

func addWebhookFlags(cmd *cobra.Command) *webhookFlags {
	w, flags := new(webhookFlags), cmd.Flags()
	flags.StringArrayVar(&w.urls, "webhook", nil, "post new splits as JSON to `URL`; repeat it for each instance of Alertmanager (default $"+launch.WebhookVariable+")")
	flags.StringVar(&w.format, "webhook-format", defaultWebhookFormat, "the body's `FORMAT`: split, with a post for each, or alertmanager, with one for each group")
	flags.StringVar(&w.template, "webhook-template", "", "post each group as the JSON in `FILE`, whose strings are Go templates")
	flags.StringArrayVar(&w.headers, "webhook-header", nil, "send the header `'NAME: VALUE'`, in which ${VARIABLE} is taken from the environment; repeatable")
	flags.Func("link", "link each post to its incident's page, on the 'splitpoint serve' at `URL`", func(text string) error {
		root, err := parseServeURL(text)
		if err == nil {
			w.link = root.String()
		}
		return err
	})
	cmd.MarkFlagsMutuallyExclusive("webhook-format", "webhook-template")
	return w
}

// parseServeURL reads where serve is. It drops a query and a password, so that pasting the line which serve prints puts no token in links.
func parseServeURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || !slices.Contains([]string{"http", "https"}, u.Scheme) {
		return nil, errors.New("want an http or https URL")
	}
	return &url.URL{Scheme: u.Scheme, Host: u.Host, Path: strings.TrimSuffix(u.Path, "/") + "/"}, nil
}

// variable returns the URLs as the environment gives them, with spaces in between. It is no flag's default, since the help would print it.
func (w *webhookFlags) variable() string {
	if len(w.urls) == 0 {
		return os.Getenv(launch.WebhookVariable)
	}
	var urls []string
	for _, url := range w.urls {
		urls = append(urls, strings.ReplaceAll(url, " ", "%20"))
	}
	return strings.Join(urls, " ")
}

func (w *webhookFlags) open(shell func(room string) ask.Shell) (sweep.Delivery, error) {
	urls := strings.Fields(w.variable())
	if len(urls) == 0 && len(w.formArgs()) > 0 {
		return sweep.Delivery{}, usagef("the webhook has no URL: give --webhook or $%s", launch.WebhookVariable)
	}
	form, err := w.form()
	if err != nil {
		return sweep.Delivery{}, err
	}
	if len(urls) > 1 && !form.Repeats { // only repeats make up for a post that one of them missed
		return sweep.Delivery{}, usagef("the webhook has %d URLs: only --webhook-format alertmanager takes several", len(urls))
	}
	header, err := w.header()
	if err != nil {
		return sweep.Delivery{}, err
	}
	form.Pointers = sweep.Pointers{Serve: w.link, Shell: shell}
	delivery, err := sweep.Webhook(urls, header, form)
	if err != nil {
		return sweep.Delivery{}, usageError{err}
	}
	return delivery, nil
}

func (w *webhookFlags) form() (sweep.Form, error) {
	form, known := sweep.Forms[w.format]
	if !known {
		return form, usagef("--webhook-format %q: want split or alertmanager", w.format)
	}
	if w.template == "" {
		return form, nil
	}
	document, err := disk.ReadText(w.template, math.MaxInt64)
	if err == nil {
		form, err = sweep.Template(document)
	}
	if err != nil {
		return form, fmt.Errorf("--webhook-template %q: %w", w.template, err)
	}
	return form, nil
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
func (w *webhookFlags) args() []string {
	if w.link == "" {
		return w.formArgs()
	}
	return append(w.formArgs(), "--link", w.link)
}

// formArgs returns the flags that are a mistake without a URL.
func (w *webhookFlags) formArgs() (args []string) {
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
