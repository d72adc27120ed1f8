// Package ruling has the Doubt, which is how every stage says that an answer can't be given.
package ruling
